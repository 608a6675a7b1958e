#!/bin/sh
# Times put in each language, through the ADIOS2 engine and with sums, side by side on 32 cores.
# It runs in the current folder's checkout.
python=.venv/bin/python
taskset -c 0-7 $python -m benchmarks.languages --rounds 1 --steps 29 2>&1 |
    sed -n 's/  */ /g; s/median //g; s/ ms//g; s/, p95 [0-9.]*//g; s/ (0 of.*//; /default/p' > languages.txt &
taskset -c 8-15 $python -c "
import sys
from benchmarks.engine import cost
cost.WAYS, cost.CASES, sys.argv[1:] = ['put', 'deferred'], cost.CASES[:3], ['--rounds', '1']
cost.main()" > engine.txt 2>&1 &
taskset -c 16-31 $python -m benchmarks.moments --ranks 2 --steps 20 --period 0.25 2>&1 | sed 's/, sent.*//' > moments.txt
for case in beside both "gil 48 30 100" "gil 4 2 1000"; do
    taskset -c 16-31 $python "$(dirname "$0")/sums-hard-cases.py" $case 2> /dev/null | sed "s/^/$case: /"
done
wait
cat moments.txt languages.txt engine.txt
