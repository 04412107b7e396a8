"""Plots the `tokens_per_s` of saturated runs against their server counts, for each link rate."""

import argparse
from pathlib import Path

import matplotlib
import pandas as pd
from matplotlib.figure import Figure
from matplotlib.ticker import StrMethodFormatter


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="the SVG file")
    parser.add_argument("--results", type=Path, default=Path(__file__).with_name("scaling.csv"))
    options = parser.parse_args()
    results = pd.read_csv(options.results).sort_values(["link_gbps", "server_count"])
    figure = Figure(figsize=(8, 3.2), layout="constrained")
    fleets = results.groupby("core_count")
    for index, (core_count, fleet) in enumerate(fleets, start=1):
        axes = figure.add_subplot(1, len(fleets), index, title=f"{core_count}-core servers")
        counts, first = sorted(set(fleet.server_count)), fleet.iloc[0]
        linear_rates = [count * first.tokens_per_s / first.server_count for count in counts]
        axes.plot(counts, linear_rates, "--", color="gray", label="Linear")
        for link_gbps, rows in fleet.groupby("link_gbps"):
            axes.plot(rows.server_count, rows.tokens_per_s, "o-", label=f"{link_gbps} Gbps")
        axes.set(xlabel="Servers", ylabel="Tokens a second", xticks=counts, xlim=0, ylim=0)
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        axes.legend()
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(options.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
