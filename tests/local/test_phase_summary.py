"""The table of benchmarks.cluster.summarize_phases, for logs with known causes."""

import pytest

from benchmarks.cluster.summarize_phases import format_table, summarize_phases


def make_events(sequence, records):
    return [
        {
            "event": "phases_timed",
            "epoch": 1,
            "sequence": sequence,
            "rank": rank,
            "member_count": 10,
            "phases": [{"name": "products", "seconds": 8} | record],
        }
        for rank, record in enumerate(records)
    ]


@pytest.mark.parametrize(
    ("last_record", "cause"),
    [
        ({"transit": 1, "work": 700}, "more work"),
        ({"transit": 1, "work": 100}, "slower machine"),
        ({"transit": 7, "work": 100}, "network or disk"),
    ],
)
def test_tail_has_its_cause(last_record, cause):
    events = make_events(1, [{"waiting": 6, "transit": 1, "work": 100}] * 9 + [last_record])
    summary = summarize_phases(events)["products"]
    assert [summary[key] for key in ("seconds", "half", "most", "last")] == pytest.approx([8, 2, 2, 8])
    assert summary[cause] == pytest.approx(6)
    assert summary["computing"] + summary["transit"] == pytest.approx(2)
    assert "rank 9: 100%" in format_table({"products": summary})


def test_steps_are_summed_unless_a_member_is_missing():
    events = make_events(1, [{}] * 10) + make_events(2, [{}] * 9) + make_events(3, [{}] * 10)
    assert summarize_phases(events)["products"]["last"] == 16
