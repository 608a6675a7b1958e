"""Settings with which a stranger could run code are refused."""

import asyncio
import os
from types import SimpleNamespace

import pytest
from aiohttp import test_utils, web

from tailrace import storage
from tailrace.campaign import files
from tailrace.campaign.loading import texts
from tailrace.dashboard.server import application, viewing_token
from tailrace.net import contact
from tailrace.scheduler.leadership import succession

STATE = "states/step-1-0123456789ab"
TEXT = texts.RecipeText(b"recipe = None", {})


@pytest.fixture
def kept(tmp_path):
    """A directory with a pickle and a recipe's text, made under a umask that forbids nothing."""
    umask = os.umask(0)
    try:
        storage.make_folders(tmp_path / "kept" / STATE)
        with files.writing(tmp_path / "kept" / STATE / "0.npz") as archive:
            files.write_slot(archive, 0, {"a": "pickle"})
        texts.write(tmp_path / "kept/recipes", TEXT)
    finally:
        os.umask(umask)
    return tmp_path / "kept"


def test_what_tailrace_has_written_resumes_under_any_umask(kept):
    assert not any(path.stat().st_mode & 0o002 for path in (kept, *kept.rglob("*")))
    assert files.read_slots(kept / STATE / "0.npz", [0]) == {0: {"a": "pickle"}}
    assert texts.read(kept / "recipes", TEXT.digest) == TEXT


@pytest.mark.parametrize("mode", [0o777, 0o1777])
@pytest.mark.parametrize("opened", ["states", STATE, f"{STATE}/0.npz"])
def test_a_pickle_that_anybody_may_have_written_does_not_run(kept, opened, mode):
    (kept / opened).chmod(mode)
    with pytest.raises(ValueError, match=f"everybody may write to .*{opened},"):
        files.read_slots(kept / STATE / "0.npz", [0])
    with pytest.raises(ValueError, match=f"everybody may write to .*{opened},"):
        files.check_guarded(kept / "states")


@pytest.mark.parametrize("opened", [".", "recipes", f"recipes/{TEXT.digest}.json"])
def test_a_recipes_text_that_anybody_may_have_written_does_not_run(kept, opened):
    (kept / opened).chmod(0o777)
    with pytest.raises(ValueError, match="everybody may write"):
        texts.read(kept / "recipes", TEXT.digest)


def test_a_scheduler_does_not_inherit_a_short_token(tmp_path, monkeypatch):
    monkeypatch.delenv(contact.TOKEN_VARIABLE, raising=False)
    contact.write(tmp_path / "contact", earlier := contact.Contact("127.0.0.1", 1, "secret"))
    assert len(succession.choose_token(tmp_path / "contact", earlier)) >= 32


@pytest.mark.parametrize(
    ("remote", "status"), [("127.0.0.1", 200), ("::1", 200), ("::ffff:127.0.0.1", 200), ("192.0.2.7", 401)]
)
def test_the_dashboard_takes_the_clusters_own_token_only_over_loopback(remote, status):
    @web.middleware
    async def as_if_from_there(request, handler):
        return await handler(request.clone(remote=remote))

    async def statuses():
        app = application(SimpleNamespace(snapshot=dict), lambda: "token")
        app.middlewares.append(as_if_from_there)
        async with test_utils.TestClient(test_utils.TestServer(app)) as client:
            return [
                (await client.get("/state", headers={"Authorization": f"Bearer {token}"})).status
                for token in ("token", viewing_token("token"))
            ]

    assert asyncio.run(statuses()) == [status, 200]
