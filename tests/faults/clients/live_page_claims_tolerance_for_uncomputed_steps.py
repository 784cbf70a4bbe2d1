# Bug 200: fixed
"""The live page says that the error is within the tolerance for 29 repetitions, if the job's only value is 0 +- 0.5.

A job with time dependence or `output_steps` has values only at its output steps. The page takes the repetition before
the first untrusted output step as trusted, although nothing was computed there. With --control the field is constant,
so every repetition has a value.
"""

import re
import shutil

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict
from playwright.sync_api import expect, sync_playwright

STEP_COUNT = 30
job = build_ising_job(STEP_COUNT, size=(5, 5), accuracy={"tolerance": 1e-4, "max_terms": 3000})
del job["truncation"]
job["model"]["time_step"] = 0.2
if not IS_CONTROL:
    job["model"]["field"] = {"values": [1 + 0.01 * step for step in range(STEP_COUNT)]}

with LocalCluster() as cluster, sync_playwright() as playwright:
    result = cluster.run_json_command("submit", cluster.write_job("ramp.json", job), "--wait", "--quiet")
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
    page = browser.new_page(ignore_https_errors=True)
    page.goto(f"{cluster.config['coordinators'][0]}/#{result['id']}")
    page.get_by_label("Token").fill(cluster.config["token"])
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("svg[aria-label='Value']")).to_be_visible(timeout=20_000)
    note = page.locator("#job-chart-note").inner_text()

point = result["points"][0]
trusted_count = point["trusted_repetitions"][0]
assert IS_CONTROL or trusted_count == 0, f"the job met its tolerance: {point}"
claim = re.search(r"is within \S+ (?:for|up to \w+) (\d+)", note)
report_verdict(
    claim is not None and int(claim[1]) > trusted_count,
    f"trusted_repetitions is {trusted_count}, the first error is {point['errors'][0][0]:.1e}; the page says {note!r}",
)
