"""What lets one process run several pipelines: their seats, their turns, and their common scan."""
