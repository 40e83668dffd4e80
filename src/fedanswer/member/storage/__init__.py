"""A collection on disk: its segments' lifecycle, catalog and retractions."""
