"""Reads a simulation's saved output step by step, through the libraries that opened it."""
