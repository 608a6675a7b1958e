"""Finds the variables of an analyst's own modules that a call must take along."""
