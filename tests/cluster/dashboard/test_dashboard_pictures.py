"""A picture hides neither a value's sign nor a hot cell."""

import numpy as np
from playwright.sync_api import expect

import tailrace
from tailrace.dashboard.server import link
from tailrace.dashboard.views import plots
from tests.cluster.browser import PHONE, card, drag, hover, open_page, save, saved_table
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
        client.submit({"field": client.array("phi"), "curve": client.array("phi")[:, 0, 0]})
        page.goto(link(dashboard.line("http://"), cluster.token))
        plane = card(page, "field").locator("figure.picture").first
        curve = card(page, "curve").locator("figure.curve")
        for shift in 0, 20:
            assert bridge.wait_for_analysis(60)
            bridge.put({"phi": np.arange(64.0).reshape(shape)}, shift={"z": shift})
            expect(plane.locator(".title")).to_have_text(f"at z = {16 + shift}")
            expect(hover(curve, 0.5)).to_contain_text("z = ")
            if not shift:
                drag(curve, (0.5, 0.2), (0.8, 0.7))
                drag(plane, (0.2, 0.2), (0.7, 0.7))
            expect(plane.get_by_role("button", name="unzoom")).to_be_visible()
        expect(hover(curve, 0.5)).to_contain_text("z = 36")
        assert "at z = 36" in save(plane, "CSV").read_text()


def test_a_mean_has_its_error_as_a_band_and_a_spectrum_runs_along_its_frequency():
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        tailrace.Client(cluster.address) as client,
        Command("dashboard", cluster.address, "--port", 0) as dashboard,
        one_rank(cluster.address) as put,
        open_page() as page,
    ):
        phi = client.array("phi")
        client.submit(
            {
                "profile": tailrace.time_statistics(phi[:, 0]),
                "flux": tailrace.time_statistics(phi[:, 0, 0]),
                "power": tailrace.spectrum(phi[:, 0, 0], length=32),
            }
        )
        page.goto(link(dashboard.line("http://"), cluster.token))
        for noise in np.random.default_rng(0).normal(size=(320, 16)):
            step = put(np.linspace(0, 1, 16) + noise)
        for name, kind in ("profile", "curve"), ("flux", "series"):
            expect(card(page, name)).to_contain_text(f"step {step} ")
            mean = card(page, name).locator(f"figure.{kind}").filter(has_text="mean")
            expect(mean).to_contain_text("band: ± error")
            headings, rows = saved_table(mean)
            assert headings[-1] == "error"
            assert 0.5 < np.nanmedian([row[-1] for row in rows]) * 320**0.5 < 2
        density = card(page, "power").locator("figure.curve").filter(has_text="density")
        expect(hover(density, 0.5)).to_contain_text("frequency = ")


def test_a_wide_table_scrolls_sideways_so_that_its_rows_stay_under_their_headings():
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        tailrace.Client(cluster.address) as client,
        Command("dashboard", cluster.address, "--port", 0) as dashboard,
        one_rank(cluster.address) as put,
        open_page(**PHONE) as page,
    ):
        client.submit({"ids": client.array("phi")[:, 0].astype(np.int64)})
        page.goto(link(dashboard.line("http://"), cluster.token))
        put(2.0**60)
        expect(card(page, "ids").locator("pre")).to_have_css("white-space", "pre")


def test_the_extremes_of_three_axes_show_a_hot_cell_at_the_cold_end_of_a_profile():
    density = np.linspace(10.1, 0.1, 64)[:, None, None] * np.ones((8, 4))
    density[-3, 3, 1] = 5
    _, extremes = plots.draw(density).plots
    assert extremes.values[-3, 3] == 5
