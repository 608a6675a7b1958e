"""A picture hides neither a value's sign nor a hot cell."""

import numpy as np
from playwright.sync_api import expect

import tailrace
from tailrace.dashboard.server import link
from tailrace.dashboard.views import plots
from tests.cluster.browser import card, open_page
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


def test_the_extremes_of_three_axes_show_a_hot_cell_at_the_cold_end_of_a_profile():
    density = np.linspace(10.1, 0.1, 64)[:, None, None] * np.ones((8, 4))
    density[-3, 3, 1] = 5
    _, extremes = plots.draw(density).plots
    assert extremes.values[-3, 3] == 5
