"""The examples of the manual, files as people save them, and the exit code for invalid input."""

import json
import re
from pathlib import Path

import pytest

MANUAL_TEXT = (Path(__file__).resolve().parents[2] / "docs/job-format.md").read_text()
EXAMPLES = re.findall(r"```json\n(.*?)```", MANUAL_TEXT, re.DOTALL)


@pytest.mark.parametrize("index", range(len(EXAMPLES)))
def test_manual_example_runs(run_job_text, index):
    process = run_job_text(EXAMPLES[index])
    assert process.returncode == 0, process.stderr
    assert json.loads(process.stdout)["state"] == "succeeded"


def test_saved_variant_gives_same_points(run_job_text):
    clean_text = EXAMPLES[0]
    variant = clean_text.replace("X0 Z1 X2", " x2  z1 x0 ").replace('"cx"', '"CX"').replace("01+", "0 1 +")
    variant = variant.replace('"parameter": "gamma"', '"parameter": " gamma "')
    variant = "\ufeff" + variant.replace("\n", "\r\n\r\n")
    assert json.loads(run_job_text(variant).stdout)["points"] == json.loads(run_job_text(clean_text).stdout)["points"]


def test_invalid_job_gives_message_of_manual(run_job_text):
    process = run_job_text(EXAMPLES[0].replace("Z0 Z2", "Z0 Z3"))
    [message] = re.findall(r"^job\.json: .*$", MANUAL_TEXT, re.MULTILINE)
    assert (process.returncode, process.stdout) == (2, "")
    assert message in process.stderr
