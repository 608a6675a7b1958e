"""Receiving the ranks' pieces and votes."""
