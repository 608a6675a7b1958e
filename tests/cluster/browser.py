"""Driving the dashboard's page in Chromium."""

import csv
import shutil
from contextlib import contextmanager

from playwright.sync_api import expect, sync_playwright

from tests.system import need

QUIET = ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-first-run"]

PHONE = {"viewport": {"width": 390, "height": 700}, "has_touch": True, "is_mobile": True}


@contextmanager
def open_page(**device):
    """Tall, since the page draws only what is in sight. Any error of its scripts fails the test."""
    need("chromium")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET)
        page = browser.new_page(**{"viewport": {"width": 1600, "height": 1800}} | device)
        errors = []
        page.on("pageerror", errors.append)
        yield page
    assert not errors


def card(page, name):
    return page.locator("#panels .card").filter(has=page.locator(".name", has_text=f"/ {name}"))


def point(figure, across, down):
    """The page's coordinates of a point in a plot, given as shares of its width and height."""
    figure.scroll_into_view_if_needed()
    box = figure.locator(".u-over").bounding_box()
    return box["x"] + across * box["width"], box["y"] + down * box["height"]


def hover(figure, across, down=0.5):
    figure.page.mouse.move(*point(figure, across, down))
    return figure.page.locator("#tooltip")


def drag(figure, start, end):
    mouse = figure.page.mouse
    mouse.move(*point(figure, *start))
    mouse.down()
    mouse.move(*point(figure, *end), steps=3)
    mouse.up()


def save(figure, kind):
    with figure.page.expect_download() as saving:
        figure.get_by_role("button", name=kind).click()
    return saving.value.path()


def saved_table(figure):
    with open(save(figure, "CSV"), newline="") as file:
        headings, *rows = csv.reader(file)
    return headings, [[float(cell) for cell in row] for row in rows]
