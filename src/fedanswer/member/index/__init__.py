"""A silo's document store and search engines. `collection.Collection` is the interface."""
