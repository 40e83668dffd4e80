"""Names of people and organizations: their variants, their index terms and their rarity."""
