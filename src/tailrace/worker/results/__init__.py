"""Committing each step's result, retaining it, and serving it to analysts."""
