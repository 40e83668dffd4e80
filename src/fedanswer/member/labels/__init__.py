"""Labels of values, and tables as labelled text. Files and plain text are read by these rules."""
