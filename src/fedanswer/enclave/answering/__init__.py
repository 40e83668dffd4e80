"""From the silos' untrusted replies to the findings of an answer."""
