"""A black-box check of the promises. It uses only the command line, the SDK and signals."""
