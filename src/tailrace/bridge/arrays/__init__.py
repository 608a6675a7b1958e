"""Checking a rank's arrays, and copying their contracted elements."""
