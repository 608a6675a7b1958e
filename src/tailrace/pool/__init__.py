"""A pool gives each simulation of a scan, or *member*, an ordinary small cluster of its own.

Its processes agree through files alone, which `folder.py` describes. Each machine runs an `agent.py`. One
of them also applies the pure rule of `seating.py`. An agent has an `attendant.py` for each member with
workers on its machine, and the attendant on the member's *home* machine runs `hosting.py` too.
Analysts use `api.py`.
"""
