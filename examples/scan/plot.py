"""Draws flux against drive, once the pool's members have ended. Run: python plot.py POOL"""

import sys
import time

from matplotlib.figure import Figure

import tailrace


def plot(pool):
    while any(member.state != "ended" for member in pool.members()):  # Their last results are being saved.
        time.sleep(0.5)
    table = pool.table("flux", "flux")
    # The members have stopped at different steps, so each has its own last result.
    last_steps = table.step.where(table.status == "ok").max("step").astype(int)
    final = table.sel(step=last_steps).swap_dims(member="drive").sortby("drive")
    print(final[["mean", "error", "duration"]].reset_coords(drop=True).to_dataframe())

    axes = Figure().subplots()
    axes.errorbar(final.drive, final["mean"], 2 * final["error"], marker=".", capsize=4)
    axes.set(xlabel="density gradient", ylabel="particle flux", title="Bars are two standard errors")
    axes.figure.savefig("flux.png")
    print("The plot is in flux.png.")


if __name__ == "__main__":
    with tailrace.Pool(sys.argv[1]) as pool:
        plot(pool)
