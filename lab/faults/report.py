"""Turns the benchmark's record, the nodes' samples and the probes' lines into a table and a plot."""
import collections
import json
import math
import os
import statistics

from cluster import MACHINE_PROBE
from faults import FAULTS
from machine import lacking, read, run, write

WINDOW = 10  # seconds
PIN_TIMER = 0  # the index of the pins' histogram in a second of the record
COLUMNS = [
    "fault", "p99_from_5s", "p99_from_1s", "slowest_pin", "misses", "violations", "leader_changes", "moved_after_s",
    "node_delay", "node_timer", "node_disk", "node_network", "machine_stall", "goal",
]

# A Trial's first and end are seconds of the benchmark. They cover the fault and the rest after it.
Trial = collections.namedtuple("Trial", "name first healed end target not_run")


class Report:
    def __init__(self, cluster, start):
        self.cluster = cluster
        self.start = start  # the Unix time of the benchmark's second 0
        self.points = [json.loads(line) for line in read(cluster.directory + "/series.json").splitlines()]
        self.timeline = json.loads(read(cluster.directory + "/record.json"))["Timeline"]

    def p99(self, first):
        """Adds up the histograms of one window, since percentiles cannot be averaged."""
        counts = collections.Counter()
        for second in range(first, first + WINDOW):
            counts.update(self.timeline[str(second)]["Times"][PIN_TIMER] or {})
        rank = math.ceil(0.99 * sum(counts.values()))
        for microseconds in sorted(counts, key=int):
            rank -= counts[microseconds]
            if rank <= 0:
                return int(microseconds) / 1000
        return math.inf  # no pin ended

    def worst_p99(self, first, end):
        return max(self.p99(second) for second in range(first, end - WINDOW + 1))

    def moved_after(self, trial):
        """Returns when another node was first seen to lead the shard, in seconds since the fault began."""
        began = self.start + trial.first
        times = [
            sample.time - began
            for node in self.cluster.nodes if node is not trial.target.victim
            for sample in node.sampled(began, self.start + trial.healed)
            if (sample.status.get("Hosted") or {}).get(trial.target.shard, {}).get("Leads")
        ]
        return f"{min(times):.1f}" if times else "-"

    def evidence(self, trial):
        """Returns what the victim and its probe measured while the fault lasted."""
        during = (self.start + trial.first, self.start + trial.healed)
        victim = trial.target.victim
        delays = [sample.status.get("Speed", {}).get("Delay") for sample in victim.sampled(*during)]
        row = {"node_delay": max((nanoseconds / 1e6 for nanoseconds in delays if nanoseconds), default="-")}
        lines = self.cluster.probed(victim.name, *during)
        for column, probe in (("node_timer", "timer"), ("node_disk", "disk"), ("node_network", MACHINE_PROBE)):
            times = [line[probe] for line in lines if probe in line]
            row[column] = statistics.median_low(times) if times else "-"
        return row

    def row(self, trial):
        # A request that arrives just before a fault suffers from that one, and not from the one before.
        points = [point for point in self.points if trial.first - 1 <= point["second"] < trial.end - 1]
        row = {"fault": trial.name, "violations": sum(point["violations"] for point in points)}
        if trial.not_run:
            return row | {"goal": "not run: " + trial.not_run}
        since = self.start + trial.first
        until = self.start + trial.end
        row |= self.evidence(trial) | {
            "p99_from_5s": self.worst_p99(trial.first + 5, trial.end),
            "p99_from_1s": self.worst_p99(trial.first + 1, trial.end),
            "slowest_pin": max(point["pin_max_ms"] for point in points),
            "misses": sum(point["misses"] for point in points),
            "leader_changes": self.cluster.leaders_seen(until) - self.cluster.leaders_seen(since),
            "moved_after_s": self.moved_after(trial),
            "machine_stall": max(line.get("timer", 0) for line in self.cluster.probed("machine", since, until)),
        }
        fault = FAULTS[trial.name]
        met = row[fault.column] < fault.limit and row["misses"] == 0 and row["violations"] == 0
        return row | {"goal": "met" if met else "MISSED"}

    def save(self, trials, directory):
        """Prints the table, and writes it with the series and the plot."""
        table = [COLUMNS] + [[cell(row.get(column, "-")) for column in COLUMNS] for row in map(self.row, trials)]
        for name, *numbers, goal in table:
            print(name.ljust(12), *(number.rjust(len(column)) for number, column in zip(numbers, COLUMNS[1:])), goal)
        os.makedirs(directory, exist_ok=True)
        write(directory + "/grid.tsv", tsv(table))
        labels = {trial.first: trial.name for trial in trials if not trial.not_run}
        series = [["second", "pin_p50_ms", "pin_p99_ms", "pin_max_ms", "fault"]]
        for point in self.points:
            series.append([point[column] for column in series[0][:-1]] + [labels.get(point["second"], "-")])
        write(directory + "/grid-series.tsv", tsv(series))
        script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "grid.gnuplot")
        no_plot = lacking(lambda: run("env", "--chdir", directory, "gnuplot", script))
        print(f"Times are in ms. The tables are in {directory}.", f"There is no plot: {no_plot}" if no_plot else "So is grid.svg.")


def cell(value):
    return f"{value:.0f}" if isinstance(value, float) else str(value)


def tsv(table):
    return "".join("\t".join(map(str, line)) + "\n" for line in table)
