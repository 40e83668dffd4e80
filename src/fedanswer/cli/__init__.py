"""The `fedanswer` command line, one module per command group."""
