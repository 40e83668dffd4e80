"""Answer quality: data sets, metrics, and runners for a real cluster or one process."""
