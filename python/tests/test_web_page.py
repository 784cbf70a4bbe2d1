"""Drives the coordinator's page in Chromium. With $PAULIMESH_SCREENSHOT_DIRECTORY, each test saves a screenshot."""

import json
import os
import re
import shutil
import signal
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright
from sample_jobs import build_ising_job, build_long_job, build_rotation_job, wait_until

import paulimesh

MARKUP = "<img src=x><b>bold</b>"

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture(scope="module")
def config(cluster_path):
    return json.loads(cluster_path.read_text())


@pytest.fixture
def page(browser, config, request):
    url = config["coordinators"][0]
    page = browser.new_page(base_url=url, ignore_https_errors=True, viewport={"width": 1360, "height": 900})
    errors, requested_urls = [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: "Content Security" in message.text and errors.append(message.text))
    page.on("request", lambda sent: requested_urls.append(sent.url))
    page.goto("/")
    yield page
    save_screenshot(page, request.node.name)
    page.close()
    assert errors == []
    assert [requested for requested in requested_urls if not requested.startswith(url)] == []


def save_screenshot(page, name):
    if directory := os.environ.get("PAULIMESH_SCREENSHOT_DIRECTORY"):
        page.screenshot(path=Path(directory, f"{name}.png"), full_page=True)


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def find_fact(page, title):
    return page.locator(f"#job-facts dt:text-is('{title}') + dd")


def test_unknown_token_shows_no_data(page):
    sign_in(page, "unknown")
    expect(page.get_by_role("alert")).to_contain_text("token")
    expect(page.locator("#dashboard")).to_be_hidden()


def test_running_job_is_updated_live(page, config, cluster_path):
    handle = paulimesh.submit(build_long_job(name="long", checkpoint={"interval_layers": 6}), cluster_path)
    try:
        sign_in(page, config["token"])
        expect(page.locator("#workers tbody tr")).to_have_count(2)
        expect(page.locator("#active-jobs")).to_contain_text("running")
        expect(find_fact(page, "Saved layer")).to_have_text(re.compile(r"^[1-9]"))
        expect(find_fact(page, "Recoveries")).to_have_text("0")
        curve = page.locator("svg[aria-label='Value'] polyline")
        expect(curve).not_to_have_attribute("points", curve.get_attribute("points"))
    finally:
        handle.cancel()


def test_lost_workers_pause_the_job_until_it_recovers(page, config, cluster_path):
    handle = paulimesh.submit(build_long_job(name="interrupted", checkpoint={"interval_layers": 6}), cluster_path)
    worker_ids = [process["pid"] for process in config["processes"] if process["role"] == "worker"]
    try:
        wait_until(lambda: handle.status().saved_layer)
        page.goto(f"/#{handle.id}")
        sign_in(page, config["token"])
        try:
            for process_id in worker_ids:
                os.kill(process_id, signal.SIGSTOP)
            expect(find_fact(page, "State")).to_have_text("paused")
            expect(page.locator("#workers .state")).to_have_text(["down", "down"])
            expect(page.locator("#job-message")).to_contain_text("worker")
            save_screenshot(page, "paused")
        finally:
            for process_id in worker_ids:
                os.kill(process_id, signal.SIGCONT)
        expect(find_fact(page, "State")).to_have_text("running")
        expect(find_fact(page, "Recoveries")).not_to_have_text("0")
    finally:
        handle.cancel()


def test_refused_job_shows_the_reason(page, config, cluster_path):
    job = build_ising_job(name="refused", resources={"partitions": 1, "partition_capacity": 100})
    handle = paulimesh.submit(job, cluster_path)
    with pytest.raises(paulimesh.CapacityExceededError) as raised:
        handle.result()
    sign_in(page, config["token"])
    page.locator(f"a[href='#{handle.id}']").click()
    expect(page.locator("#job-message")).to_contain_text(str(raised.value))


def test_error_bars_and_the_untrusted_interval_are_shown(page, config, cluster_path):
    job = build_ising_job(repeat=20, cutoff=[1e-2, 1e-3], name="error bars")
    job["truncation"]["tolerance"] = 0.02
    handle = paulimesh.submit(job, cluster_path)
    result = handle.result()
    page.goto(f"/#{handle.id}")
    sign_in(page, config["token"])
    expect(page.locator("#job-chart-note")).to_contain_text(f"0.02 for {result.trusted_repetitions[1, 0]} repetitions")
    expect(page.locator("svg[aria-label='Value'] :is(polygon, .untrusted)")).to_have_count(2)
    with page.expect_download() as download:
        page.get_by_role("button", name="Download result").click()
    assert json.loads(download.value.path().read_text())["points"] == result.document["points"]


def test_missed_tolerance_and_trotter_error_are_shown(page, config, cluster_path):
    job = {
        "model": {"type": "hubbard", "size": [4, 4], "interaction": 4, "time_step": 0.1, "steps": 20},
        "observable": {"quantity": "spin", "site": 5},
        "accuracy": {"tolerance": 0.01, "max_terms": 10000, "trotter_error": True},
    }
    handle = paulimesh.submit(job, cluster_path)
    with pytest.warns(paulimesh.AccuracyWarning):
        warning = handle.result().warning
    assert handle.status().message == warning
    page.goto(f"/#{handle.id}")
    sign_in(page, config["token"])
    expect(find_fact(page, "State")).to_have_text("tolerance missed")
    expect(page.locator("#job-message")).to_have_text(warning)
    expect(page.locator("svg[aria-label='Value'] :is(.trotter-error, .untrusted)")).to_have_count(2)
    tick_labels = page.locator("svg[aria-label='Value'] text[text-anchor='middle']")
    expect(tick_labels).to_have_text(["0", "0.5", "1", "1.5", "2", "Time"])


def test_output_steps_are_one_series_at_their_repetitions(page, config, cluster_path):
    job = build_ising_job(repeat=20, cutoff=[1e-2, 1e-3], name="output steps")
    job["circuit"]["output_steps"] = [0, 2, 8]
    handle = paulimesh.submit(job, cluster_path)
    handle.result()
    page.goto(f"/#{handle.id}")
    sign_in(page, config["token"])
    lines = page.locator("svg[aria-label='Value'] polyline")
    expect(lines).to_have_count(2)
    first, second, third = (float(vertex.split(",")[0]) for vertex in lines.first.get_attribute("points").split())
    assert (second - first) / (third - first) == pytest.approx(2 / 8)


def test_search_and_cancel(page, config, cluster_path):
    cluster = paulimesh.Cluster(cluster_path)
    handle = cluster.submit_job(build_long_job(name="long scan"), tags=["mistake"])
    try:
        paulimesh.run(build_rotation_job(name="other scan"), cluster)
        sign_in(page, config["token"])
        page.get_by_role("searchbox").fill("scan")
        expect(page.get_by_role("link")).to_have_text(["long scan", "other scan"])
        page.get_by_role("searchbox").fill("other scan")
        expect(page.locator("#active-jobs")).to_have_text("No matching job is queued or running.")
        page.get_by_role("searchbox").fill("scan #mistake")
        expect(page.get_by_role("link")).to_have_text(["long scan"])
        page.get_by_role("link").click()
        page.on("dialog", lambda dialog: dialog.accept())
        page.get_by_role("button", name="Cancel job").click()
        expect(find_fact(page, "State")).to_have_text("cancelled")
    finally:
        handle.cancel()


def test_names_are_text(page, config, cluster_path):
    observables = [
        {"name": f"{MARKUP}{letter}", "terms": [{"pauli": f"{letter}0", "coefficient": 1}]} for letter in "YZ"
    ]
    job = build_rotation_job(name=MARKUP, observables=observables)
    del job["observable"]
    paulimesh.run(job, cluster_path)
    sign_in(page, config["token"])
    page.get_by_role("link", name=MARKUP).click()
    expect(page.locator("#job-title")).to_have_text(MARKUP)
    expect(page.locator(".legend").first).to_contain_text(f"{MARKUP}Z: 0.362358")  # cos(1.2)
    expect(page.locator("img, b")).to_have_count(0)


def test_user_sees_only_their_jobs_until_the_token_is_revoked(page, config, cluster_path):
    headers = {"Authorization": f"Bearer {config['token']}"}
    issued = page.request.post("/v1/tokens", data={"user": "user-b"}, headers=headers).json()
    paulimesh.run(build_rotation_job(name="own"), paulimesh.Cluster(cluster_path, user="user-b"))
    other_job = paulimesh.submit(build_rotation_job(name="other"), cluster_path)
    other_job.result()
    page.goto(f"/#{other_job.id}")
    sign_in(page, issued["token"])
    expect(page.get_by_role("link")).to_have_text(["own"])
    expect(page.get_by_role("alert")).to_contain_text(other_job.id)
    expect(page.locator("#job")).to_be_hidden()

    page.request.delete(f"/v1/tokens/{issued['id']}", headers=headers)
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.locator("#dashboard")).to_be_hidden()


def test_outage_is_shown_until_it_ends(page, config):
    sign_in(page, config["token"])
    expect(page.locator("#summary")).to_contain_text("2 of 2 workers up")
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_contain_text("out of date")
    page.context.set_offline(False)
    expect(page.get_by_role("alert")).to_be_hidden()


@pytest.mark.parametrize(("size", "time_count"), [([3, 4], 6), ([1, 12], 8)])
def test_site_map_is_drawn_against_time(page, config, cluster_path, size, time_count):
    model = {"type": "hubbard", "size": size, "interaction": 4, "time_step": 0.05, "steps": 8}
    job = {"model": model, "observable": {"quantity": "spin", "site": "all"}, "truncation": {"cutoff": 1e-3}}
    handle = paulimesh.submit(job, cluster_path)
    values = handle.result().values[:, 0, -1]
    page.goto(f"/#{handle.id}")
    sign_in(page, config["token"])
    frames = page.locator("svg[aria-label='spin(site=all)'] g")
    expect(frames).to_have_count(time_count)
    expect(frames.last.locator("text")).to_have_text("Time 0.4")
    titles = frames.last.locator("rect title").all_text_contents()
    assert [float(title.partition(": ")[2]) for title in titles] == pytest.approx(values, abs=1e-3)
