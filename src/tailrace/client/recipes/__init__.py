"""A submitted recipe as its analyst sees it: one job and one stream of results across many runs."""
