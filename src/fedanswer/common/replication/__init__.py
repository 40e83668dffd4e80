"""The leaderless write-once store. Only `client` performs I/O."""
