"""Running a recipe's file, as `tailrace submit` does.

`launch` starts a process in which the file's reads can be observed, `runs` runs the file there, and `texts`
keeps its source beside a recording, so that a later edit can be judged against it.
"""
