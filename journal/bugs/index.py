"""Writes INDEX.md from the title and the `State:` line of each entry. The unfixed come first."""

import re
from pathlib import Path

FOLDER = Path(__file__).parent
ENTRY = re.compile(r"# (\d+)\w*: (.+?)\n.*?^State: ([^.]+)\.(?: Harm: (\w+))?", re.DOTALL | re.MULTILINE)

rows = {"open": [], "partly fixed": [], "fixed": [], "intended": []}
for path in FOLDER.glob("[0-9]*.md"):
    number, title, state, harm = ENTRY.match(path.read_text()).groups()
    if state not in rows:
        raise SystemExit(f"{path.name}: the state {state!r} is none of {[*rows]}")
    title = title.replace("|", r"\|")
    rows[state].append((int(number), f"| [{number}]({path.name}) | {title} | {harm or ''} |\n"))

with (FOLDER / "INDEX.md").open("w") as index:
    index.write("# Index of the bugs\n\nThis page is generated. [The README](README.md) explains it.\n")
    for state, own in rows.items():
        index.write(f"\n## {state.capitalize()}: {len(own)}\n\n| Number | Bug | Harm |\n|---|---|---|\n")
        index.writelines(row for _, row in sorted(own))
