"""Print where the time of a job went, as Markdown, from the `phases_timed` events in its workers' logs.

A phase ends with a collective operation, so all machines leave it together. A machine therefore counts as finished
after its own time: that in the phase, less its wait for peers that had not yet sent. Quantiles are taken over the
machines for each step, and summed over the steps.
"""

import argparse
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.cluster.summarize_run import read_events

ACTIVITIES = ("computing", "sending", "transit", "disk", "waiting")
TAIL_CAUSES = ("more work", "slower machine", "network or disk")


def get_own_seconds(record: Json) -> float:
    return float(record.get("seconds", 0) - record.get("waiting", 0))


def get_computing_seconds(record: Json) -> float:
    return float(record.get("seconds", 0) - sum(record.get(activity, 0) for activity in ACTIVITIES[1:]))


def attribute_tail(records: list[Json], last_record: Json, tail_seconds: float) -> dict[str, float]:
    """Divide `tail_seconds` among TAIL_CAUSES, by the excess of the last machine over the mean one."""
    computing = statistics.fmean(map(get_computing_seconds, records))
    work = statistics.fmean(record.get("work", 0) for record in records)
    work_excess = computing * (last_record.get("work", 0) / work - 1) if work > 0 else 0
    computing_excess = get_computing_seconds(last_record) - computing
    own_excess = get_own_seconds(last_record) - statistics.fmean(map(get_own_seconds, records))
    excesses = [
        max(excess, 0) for excess in (work_excess, computing_excess - work_excess, own_excess - computing_excess)
    ]
    scale = tail_seconds / sum(excesses) if sum(excesses) > 0 else 0
    return {cause: excess * scale for cause, excess in zip(TAIL_CAUSES, excesses, strict=True)}


def summarize_occurrence(records: list[Json]) -> dict[str, float]:
    """`records` has one phase of one step, for each rank."""
    ranks = sorted(range(len(records)), key=lambda rank: get_own_seconds(records[rank]))
    half, most, last = (get_own_seconds(records[ranks[math.ceil(share * len(ranks)) - 1]]) for share in (0.5, 0.9, 1))
    totals: dict[str, float] = defaultdict(float, half=half, most=most, last=last)
    for record in records:
        own_seconds = get_own_seconds(record)
        scale = min(most / own_seconds, 1) if own_seconds > 0 else 0
        for activity in ACTIVITIES[1:-1]:
            totals[activity] += record.get(activity, 0) * scale / len(records)
        totals["computing"] += get_computing_seconds(record) * scale / len(records)
        totals["waiting"] += max(most - own_seconds, 0) / len(records)
        for field in ("seconds", "user", "system", "exchanges"):
            totals[field] += record.get(field, 0) / len(records)
        totals["bytes"] += record.get("bytes", 0)
    totals[f"rank {ranks[-1]}"] = last - half
    return totals | attribute_tail(records, records[ranks[-1]], last - half)


def summarize_phases(events: Iterable[Json]) -> dict[str, Counter[str]]:
    """Steps that some member has not logged are left out."""
    steps: dict[tuple[int, int], list[Json]] = defaultdict(list)
    for event in events:
        if event["event"] == "phases_timed":
            steps[event["epoch"], event["sequence"]].append(event)
    summaries: dict[str, Counter[str]] = defaultdict(Counter)
    for step in steps.values():
        if len(step) != step[0]["member_count"]:
            continue
        step.sort(key=lambda event: event["rank"])
        members = [{record["name"]: record for record in event["phases"]} for event in step]
        for name in {name for member in members for name in member}:
            summaries[name].update(summarize_occurrence([member.get(name, {}) for member in members]))
    return summaries


def format_shares(summary: Counter[str], keys: Iterable[str], total: float) -> list[str]:
    return [f"{summary[key] / total:.0%}" if total > 0 else "" for key in keys]


def format_row(name: str, summary: Counter[str]) -> list[str]:
    tail_seconds = summary["last"] - summary["half"]
    rank = max((key for key in summary if key.startswith("rank ")), key=lambda key: summary[key])
    return [
        name,
        *(f"{summary[key]:.1f}" for key in ("seconds", "half", "most", "last")),
        *format_shares(summary, ACTIVITIES, summary["most"]),
        *format_shares(summary, TAIL_CAUSES, tail_seconds),
        f"{rank}: {summary[rank] / tail_seconds:.0%}" if tail_seconds > 0 else "",
        f"{summary['bytes'] / 1e9:.2f}",
        f"{summary['exchanges']:.0f}",
        f"{summary['user']:.1f} + {summary['system']:.1f}",
    ]


def format_table(summaries: dict[str, Counter[str]]) -> str:
    header = ["Phase", "Wall, s", "Half", "90%", "Last", *(f"To 90%: {activity}" for activity in ACTIVITIES)]
    header += [
        *(f"Half to last: {cause}" for cause in TAIL_CAUSES),
        "Most often last",
        "Sent, GB",
        "Exchanges",
        "User + system, s",
    ]
    total: Counter[str] = Counter()
    for summary in summaries.values():
        total.update(summary)
    rows = [format_row(*item) for item in sorted(summaries.items(), key=lambda item: -item[1]["seconds"])]
    rows = [header, ["---"] * len(header), *rows, format_row("all", total)]
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_id")
    parser.add_argument("logs", type=Path, nargs="+", help="the standard error of each worker")
    arguments = parser.parse_args()
    summaries = summarize_phases(read_events(arguments.logs, arguments.job_id))
    if not summaries:
        parser.error(f"the logs have no step of job {arguments.job_id} from all of its members")
    print(format_table(summaries))


if __name__ == "__main__":
    main()
