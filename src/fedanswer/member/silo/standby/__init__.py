"""What a silo copies to other storage of its member, so that the loss of its disk loses nothing."""
