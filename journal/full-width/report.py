"""Checks a record by itself, and prints its timeline. Usage: report.py FOLDER TAG [FROM [TO]]"""

# ruff: noqa: B023  (Each closure is used only within its own turn of the loop.)

import json
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from tests.checker.field import Field, time_of

root, tag = Path(sys.argv[1]), sys.argv[2]
lo, hi = list(map(float, sys.argv[3:5])) + [0, 1e9][len(sys.argv[3:5]) :]


def load(pattern):
    return {
        p: [
            json.loads(line)
            for line in p.read_text().split("\n")[:-1]
            if line.startswith("{") and line.endswith("}")
        ]
        for p in root.glob(f"*/{tag}/{pattern}")
    }


sims = [e for v in load("sim-*.notes").values() for e in v]
res = sorted(
    (e for n in ("submit", "more", "follow") for v in load(n + ".notes").values() for e in v),
    key=lambda e: e["at"],
)
ids = sorted((e for e in sims if e["k"] == "id"), key=lambda e: e["start"])
T0 = ids[0]["start"] if ids else 0
print(
    "T0",
    T0,
    time.strftime("%T", time.gmtime(T0)),
    "now",
    round(max([e["at"] for e in sims + res] + [0]) - T0),
)
lines = []
for e in res:
    if "step" not in e:
        lines.append((e["at"], str(e)))
order = {}
for e in res:
    if "step" in e:
        order.setdefault(
            e["run"].split("+")[0], max([j for j, r in enumerate(ids) if r["start"] <= e["at"]] + [0])
        )
chain = defaultdict(dict)
bad = []
for i, run in enumerate(ids):
    own = [e for e in sims if e["run"] == run["run"]]
    ready = [e for e in own if e["k"] == "ready"]
    r0 = ready[0]
    field = Field(r0["size"], r0["chunk"], r0["heavy"])
    rows = field.rows
    sums = {n: field.pattern[:n].sum(axis=0, dtype=np.int64) for n in set(rows)}
    P = np.array([sums[n] for n in rows])
    top = {n: int(field.pattern[:n].max()) for n in set(rows)}
    TOP = np.array([top[n] for n in rows])

    def columns(step):
        g, o = field.draw(step)
        return g @ P + int(o @ rows)

    put, worst, mine, verdict, full = {}, Counter(), Counter(), defaultdict(Counter), Counter()
    for e in own:
        if e["k"] == "put":
            s = e["step"]
            put[s] = max(put.get(s, 0), e["at"])
            worst[s] = max(worst[s], e["worst"])
            mine[s] = max(mine[s], e["own"])
        if e["k"] == "verdict":
            verdict[e["step"]].update(e["counts"])
            full[e["step"]] += e["full"]
    closed = [e for e in own if e["k"] == "closed"]
    und = Counter()
    for e in closed:
        und.update(e["undelivered"])
    rid = [k for k, j in order.items() if j == i]
    got = defaultdict(dict)
    for e in res:
        if "step" in e and e["run"].split("+")[0] in rid:
            g = got[e["a"]]
            if g and e["step"] != max(g) + 1:
                bad.append(f"{run['run']} {e['a']}: step {e['step']} after {max(g)}")
            g[e["step"]] = e
    print(
        f"run {run['run']} id {run['id']} {rid} at {run['start'] - T0:.0f} "
        f"first {r0['first_step']} "
        f"{field.shape[0] * 32 / 1e9:.2f}GB/step ready "
        f"{all(e['ready'] for e in ready)} in {max(e['took'] for e in ready):.1f}s; put "
        f"{len(put)}; closing {sum(e['k'] == 'closing' for e in own)} closed {len(closed)} "
        f"worst close {max([e['took'] for e in closed] + [0])} undelivered {dict(und)}; "
        f"worst put {max(worst.values(), default=0)} "
        f"own {max(mine.values(), default=0)}"
    )
    print(
        "  ",
        {
            a: dict(Counter(e["status"] for e in g.values()))
            for a, g in got.items()
            if a[:3] != "col" or a == "col0"
        },
    )
    for a, g in got.items():
        used = chain[a]
        for s in [s for s in used if s >= r0["first_step"]]:
            del used[s]
        for s, e in sorted(g.items()):
            if e["status"] in ("lost", "failed") or (e["status"] in ("ok", "warmup") and e["reason"]):
                bad.append(f"{run['run']} {a} {s} {e['status']}: {e['reason']} ranks: {dict(verdict[s])}")
            if e["status"] not in ("ok", "warmup"):
                continue
            used[s] = columns(s)
            want = None
            if a == "total":
                want = sum(int(c.sum()) for c in used.values())
                ok = e["value"] == want
            elif a == "modes":
                want = len(used) * field.shape[0]
                ok = e["value"] == want
            elif a == "alert":
                gn, o = field.draw(s)
                want = int((gn * TOP + o).max())
                ok = e["value"]["peak"] == want
            elif (a == "avg" or a.startswith("col")) and len(used) > 1:
                t = [time_of(x) for x in sorted(used)]
                y = [float(used[x][:2].sum() if a == "avg" else used[x][int(a[3:])]) for x in sorted(used)]
                want = np.trapezoid(y, t) / (t[-1] - t[0])
                ok = abs(e["value"] / want - 1) < 1e-10
            if want is not None and not ok:
                bad.append(f"WRONG {run['run']} {a} {s}: {e['value']} for {want}")
    best = max((e["p"] for g in got.values() for e in g.values()), default=0)
    for s in sorted(put):
        v = verdict[s]
        if v["accepted"] and v["skipped"]:
            bad.append(f"SPLIT {run['run']} {s} {dict(v)}")
        for a, g in got.items():
            e = g.get(s)
            high = next(iter(g.values()))["p"] == best
            if (
                v["accepted"] == r0["size"]
                and s >= min(g)
                and (
                    (not e and (closed or i + 1 < len(ids)))
                    or (
                        e
                        and e["status"] not in ("ok", "warmup")
                        and (
                            high
                            or e["status"] != "skipped"
                            or (
                                full[s] == r0["size"]
                                and len({x["p"] for h in got.values() for x in h.values()}) < 3
                            )
                        )
                    )
                )
            ):
                bad.append(f"UNUSED {run['run']} {a} {s} full {full[s]} {e and (e['status'], e['reason'])}")
            if v["skipped"] and e and e["status"] in ("ok", "warmup"):
                bad.append(f"USED-SKIPPED {run['run']} {a} {s}")

        def cell(names):
            es = [got[a].get(s) for a in names]
            if not es:
                return ""
            if not all(es):
                return "-"
            st = "/".join(sorted({e["status"][0] for e in es} - {"o", "w"}))
            return f"{st}{max(e['at'] for e in es) - put[s]:.1f}"

        low = [a for a in got if a != "alert" and s >= min(got[a])]
        lines.append(
            (
                put[s],
                (
                    "cell",
                    f"{s}:{cell(['alert'] * ('alert' in got))}|{cell(low)}"
                    + (f"!put{worst[s]}/{mine[s]}" if worst[s] > 0.2 else ""),
                ),
            )
        )
    reasons = Counter(
        (e["a"] == "alert", e["reason"][:150])
        for g in got.values()
        for e in g.values()
        if e["status"] == "skipped" and lo <= put.get(e["step"], T0) - T0 <= hi
    )
    for k, n in reasons.most_common(6):
        print("    skip", n, k)
last = None
for v in load("status.notes").values():
    for e in v:
        key = e.get("error") or (
            e["state"],
            e["epoch"],
            e["workers"],
            e["waiting"][:90],
            e["deg"][:40],
            f"rel{e['relieved']}",
            e["run"] and e["run"][1],
            [j for j, x in e["jobs"].items() if x[2] or x[0] != "running"][:3],
        )
        if key != last or e.get("took", 0) > 3:
            lines.append(
                (
                    e["at"],
                    str(key).replace("'", "")
                    + (f" took {e['took']} idle {e['idle']} most {e['most']}" if "took" in e else ""),
                )
            )
        last = key
cells = []
for at, line in [*sorted(lines, key=lambda x: x[0]), (T0 + lo, "")]:
    if not lo <= at - T0 <= hi:
        continue
    if cells and (not isinstance(line, tuple) or len(cells) > 15):
        print("     ", " ".join(cells))
        cells = []
    if isinstance(line, tuple):
        cells += [f"[{at - T0:.0f}s]"] * (not cells) + [line[1]]
    else:
        print(f"{at - T0:6.1f} {line}")
print("PROBLEMS", len(bad))
print(*bad[:14], sep="\n")
samples = {p.parts[-3]: [e for e in v if lo <= e["at"] - T0 <= hi] for p, v in load("sample.notes").items()}
samples = {k: v for k, v in samples.items() if v}
for kind in ("store", "sim"):
    s = {k: v for k, v in samples.items() if any(kind in e for e in v)}
    if s:
        print(
            kind,
            "machines: busy median/max-mean",
            np.median([e["busy"] for v in s.values() for e in v]),
            max(round(np.mean([e["busy"] for e in v])) for v in s.values()),
            "steal mean",
            round(np.mean([e["steal"] for v in s.values() for e in v]), 1),
            "worst",
            sorted(
                (
                    (round(np.mean([e["steal"] for e in v])), max(e["steal"] for e in v), k)
                    for k, v in s.items()
                ),
                reverse=True,
            )[:4],
            "least free",
            min(e["free"] for v in s.values() for e in v),
            "net",
            np.mean([e["net"] for v in s.values() for e in v], axis=0).round(),
        )
for kind in ("sched", "store", "exec", "sim", "analyst"):
    es = [(e[kind], k) for k, v in samples.items() for e in v if kind in e]
    if es:
        print(
            kind,
            "top cpu%",
            max((e[2], k) for e, k in es),
            "top rss MB",
            max((e[3], k) for e, k in es),
            "busiest mean cpu%",
            max(
                (round(np.mean([e[kind][2] for e in v if kind in e])), k)
                for k, v in samples.items()
                if any(kind in e for e in v)
            ),
        )

peaks = defaultdict(int)
for v in samples.values():
    for e in v:
        peaks[int((e["at"] - T0) // 10 * 10)] = max(peaks[int((e["at"] - T0) // 10 * 10)], e.get("files", 0))
print("most files by time", dict(sorted(peaks.items())))
