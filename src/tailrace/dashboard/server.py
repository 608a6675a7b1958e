"""The web server. The page itself is public; everything about the run needs a token."""

import asyncio
import hmac
import ipaddress
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Annotated, Protocol, runtime_checkable

import msgspec
import numpy as np
from aiohttp import web
from prometheus_client import generate_latest
from yarl import URL

from tailrace.dashboard.model.history import StepRange
from tailrace.dashboard.views.metrics import SnapshotCollector
from tailrace.dashboard.views.sheets import Sheet, Viewpoint
from tailrace.dashboard.views.snapshots import BoardSnapshot
from tailrace.net import loops

STATIC = Path(__file__).with_name("static")
HEADERS = {
    "Content-Security-Policy": "default-src 'self'; form-action 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}

Step = Annotated[int, msgspec.Meta(ge=0, le=StepRange().last)]


class PageSource(Protocol):
    """A monitor of a cluster, or a recording."""

    def snapshot(self) -> BoardSnapshot: ...

    def sheet(self, key: str, view: Viewpoint) -> Sheet:
        """Raises KeyError for a panel that is not shown."""


@runtime_checkable
class ScanSource(Protocol):
    """A pool, or the directory of a pool's job."""

    def overview(self, chosen: str | None) -> object: ...

    def member(self, page: str) -> PageSource:
        """Raises KeyError for a member that has no page."""


class SheetQuery(msgspec.Struct, frozen=True):
    """What the page asks of `/sheet`. `Viewpoint` says what each part means."""

    panel: str
    step: Step = StepRange().last
    first: Step = StepRange().first
    last: Step = StepRange().last
    whole: bool = False


def viewing_token(token: str) -> str:
    """Opens the dashboard and nothing else, whereas the cluster's token runs code on the workers."""
    return hmac.new(token.encode(), b"viewing", "sha256").hexdigest()[:32]


def link(url: str, token: str) -> str:
    return f"{url}#token={viewing_token(token)}"


def application(source: PageSource | ScanSource, present_token: Callable[[], str]) -> web.Application:
    """`present_token` gives the token of the cluster that `source` follows, which may be replaced."""

    def authorise(request: web.Request) -> str:
        """Returns the viewing token."""
        viewing = viewing_token(token := present_token())
        offered = request.headers.get("Authorization", "").encode(errors="replace")
        # The cluster's own token runs code, so nobody may get used to sending it across a network in clear.
        tokens = (viewing, token) if _is_from_loopback(request) else (viewing,)
        if not any(hmac.compare_digest(offered, f"Bearer {accepted}".encode()) for accepted in tokens):
            raise web.HTTPUnauthorized(
                text="Send the viewing token in the header 'Authorization: Bearer TOKEN'.\n",
                headers={"WWW-Authenticate": "Bearer"},
            )
        return viewing

    def answer(viewing: str, content: object) -> web.Response:
        headers = {"Cache-Control": "no-store", "Viewing-Token": viewing}
        body = msgspec.json.encode(content, enc_hook=_encode_array)
        return web.Response(body=body, content_type="application/json", headers=headers)

    async def page_source(request: web.Request) -> PageSource:
        if not isinstance(source, ScanSource):
            return source
        try:
            return await asyncio.to_thread(source.member, request.match_info["page"])
        except (KeyError, OSError, ValueError):
            raise web.HTTPNotFound(text="No such member has a cluster or a readable recording.\n") from None

    async def scan(source: ScanSource, request: web.Request) -> web.Response:
        return answer(authorise(request), source.overview(request.query.get("series")))

    async def state(request: web.Request) -> web.Response:
        return answer(authorise(request), (await page_source(request)).snapshot())

    async def sheet(request: web.Request) -> web.Response:
        viewing, shown = authorise(request), await page_source(request)
        try:
            query = msgspec.convert(dict(request.query), SheetQuery, strict=False)
        except msgspec.ValidationError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from None
        view = Viewpoint(query.step, StepRange(query.first, query.last), query.whole)
        try:
            return answer(viewing, await asyncio.to_thread(shown.sheet, query.panel, view))
        except KeyError:
            raise web.HTTPNotFound(text="No such panel is shown. /state lists their keys.\n") from None

    async def metrics(request: web.Request) -> web.Response:
        authorise(request)
        body = generate_latest(SnapshotCollector((await page_source(request)).snapshot()))
        return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"})

    async def add_headers(_: web.Request, response: web.StreamResponse) -> None:
        for name, value in HEADERS.items():
            response.headers.setdefault(name, value)

    app, root = web.Application(), "/member/{page}" if isinstance(source, ScanSource) else ""
    for handler in state, sheet, metrics:
        app.router.add_get(f"{root}/{handler.__name__}", handler)
    # Each file has its own route. A route for the folder would refuse files that are installed as links.
    files = {f"/static/{path.relative_to(STATIC)}": path for path in STATIC.rglob("*.*")}
    routes = {root + route: path for route, path in (files | {"/": STATIC / "index.html"}).items()}
    if isinstance(source, ScanSource):
        app.router.add_get("/scan", partial(scan, source))
        routes |= files | {"/": STATIC / "scan.html"}
    for route, path in routes.items():
        app.router.add_get(route, partial(_send_file, path))
    app.on_response_prepare.append(add_headers)
    return app


def _is_from_loopback(request: web.Request) -> bool:
    remote = request.remote
    return bool(remote and ipaddress.ip_address(remote.removeprefix("::ffff:")).is_loopback)


async def _send_file(path: Path, _: web.Request) -> web.FileResponse:
    return web.FileResponse(path)


def _encode_array(array: object) -> object:
    """An array goes as its bytes, which keeps every digit, and NaN and infinity too."""
    assert isinstance(array, np.ndarray)
    dtype = "float32" if array.dtype == np.float32 else "float64"
    return {"dtype": dtype, "bytes": array.astype(dtype).tobytes()}


@contextmanager
def serving(
    source: PageSource | ScanSource, present_token: Callable[[], str], host: str, port: int
) -> Iterator[str]:
    """Serves from the process's background loop, and yields the page's URL."""
    runner = web.AppRunner(application(source, present_token), access_log=None, shutdown_timeout=1)
    with loops.listen(host, port) as listener:
        loops.call(runner.setup())
        try:
            loops.call(web.SockSite(runner, listener).start())
            yield str(URL.build(scheme="http", host=host, port=listener.getsockname()[1], path="/"))
        finally:
            loops.call(runner.cleanup())
