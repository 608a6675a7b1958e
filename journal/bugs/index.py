"""Writes INDEX.md from the title and the `State:` line of each entry. The unfixed come first."""

import re
from pathlib import Path

FOLDER = Path(__file__).parent
ENTRY = re.compile(r"# (\d+)\w*: (.+?)\n.*?^State: ([^.]+)\.(?: Harm: (\w+))?", re.DOTALL | re.MULTILINE)

rows = {"Open": [], "Limits": [], "Fixed": []}
for path in FOLDER.glob("[0-9]*.md"):
    number, title, state, harm = ENTRY.match(path.read_text()).groups()
    is_open = state in ("open", "partly fixed")
    group = "Open" if is_open else "Fixed" if state.startswith("fixed") else "Limits"
    title = title.replace("|", r"\|")
    rows[group].append((int(number), f"| [{number}]({path.name}) | {title} | {harm or ''} | {state} |\n"))

with (FOLDER / "INDEX.md").open("w") as index:
    index.write("# Index of the bugs\n\nThis page is generated. [The README](README.md) explains it.\n")
    for group, own in rows.items():
        index.write(f"\n## {group}: {len(own)}\n\n| Number | Bug | Harm | State |\n|---|---|---|---|\n")
        index.writelines(row for _, row in sorted(own))
