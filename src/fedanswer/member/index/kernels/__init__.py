"""The compiled loops of retrieval. They release the GIL and allocate nothing."""
