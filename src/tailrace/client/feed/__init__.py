"""The feed, through which every reader follows a job.

`listings.py` reads the scheduler's records of a job. `state_machine.py` turns those and the coordinators'
answers into the `events.py`, one section (`sections.py`) at a time. `shell.py` does its I/O.
"""
