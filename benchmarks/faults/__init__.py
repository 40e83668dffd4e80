"""Named fault scenarios on real processes under load."""
