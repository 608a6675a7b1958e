"""A picture hides neither a value's sign nor a hot cell."""

import numpy as np
from playwright.sync_api import expect

import tailrace
from tailrace.dashboard.server import link
from tailrace.dashboard.views import plots
from tests.cluster.browser import card, drag, open_page, save
from tests.cluster.commands import Command, one_rank


def test_a_history_that_turns_negative_leaves_the_log_scale_or_says_that_it_shows_magnitudes():
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        tailrace.Client(cluster.address) as client,
        Command("dashboard", cluster.address, "--port", 0) as dashboard,
        one_rank(cluster.address) as put,
        open_page() as page,
    ):
        client.submit({"profile": client.array("phi")[:, 0]})
        page.goto(link(dashboard.line("http://"), cluster.token))
        profile, decay = card(page, "profile"), np.geomspace(1, 1e-8, 16)
        history = profile.locator("figure.waterfall")
        put(decay)
        expect(history.get_by_role("button", name="log")).to_have_attribute("aria-pressed", "true")
        step = put(-decay)
        expect(profile).to_contain_text(f"step {step} ")
        expect(history.get_by_role("button", name="log")).to_have_attribute("aria-pressed", "false")


def test_a_plane_follows_a_moving_window_in_its_title_and_its_file_and_keeps_its_zoom():
    shape, coords = (4, 4, 4), {"z": [0.0, 8.0, 16.0, 24.0]}
    block = tailrace.Block(shape, (0, 0, 0), shape, float, dims=("x", "y", "z"), coords=coords, moving="z")
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        tailrace.Client(cluster.address) as client,
        Command("dashboard", cluster.address, "--port", 0) as dashboard,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": block}) as bridge,
        open_page() as page,
    ):
        client.submit({"field": client.array("phi")})
        page.goto(link(dashboard.line("http://"), cluster.token))
        plane = card(page, "field").locator("figure.picture").first
        for shift in 0, 20:
            assert bridge.wait_for_analysis(60)
            bridge.put({"phi": np.arange(64.0).reshape(shape)}, shift={"z": shift})
            expect(plane.locator(".title")).to_have_text(f"at z = {16 + shift}")
            if not shift:
                drag(plane, (0.2, 0.2), (0.7, 0.7))
            expect(plane.get_by_role("button", name="unzoom")).to_be_visible()
        assert "at z = 36" in save(plane, "CSV").read_text()


def test_the_extremes_of_three_axes_show_a_hot_cell_at_the_cold_end_of_a_profile():
    density = np.linspace(10.1, 0.1, 64)[:, None, None] * np.ones((8, 4))
    density[-3, 3, 1] = 5
    _, extremes = plots.draw(density).plots
    assert extremes.values[-3, 3] == 5
