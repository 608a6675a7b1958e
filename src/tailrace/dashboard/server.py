"""The web server. The page itself is public; everything about the run needs a token."""

import hmac
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
from aiohttp import web
from prometheus_client import generate_latest
from yarl import URL

from tailrace.dashboard.metrics import StatusCollector
from tailrace.dashboard.monitor import Monitor
from tailrace.net import loops

STATIC = Path(__file__).with_name("static")
HEADERS = {
    "Content-Security-Policy": "default-src 'self'; form-action 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


def viewing_token(token: str) -> str:
    """Opens the dashboard and nothing else, whereas the cluster's token runs code on the workers."""
    return hmac.new(token.encode(), b"viewing", "sha256").hexdigest()[:32]


def link(url: str, token: str) -> str:
    return f"{url}#token={viewing_token(token)}"


def application(monitor: Monitor, token: str) -> web.Application:
    viewing = viewing_token(token)

    def authorise(request: web.Request) -> None:
        offered = request.headers.get("Authorization", "").encode(errors="replace")
        if not any(hmac.compare_digest(offered, f"Bearer {each}".encode()) for each in (viewing, token)):
            raise web.HTTPUnauthorized(
                text="Send the token in the header 'Authorization: Bearer TOKEN'.\n",
                headers={"WWW-Authenticate": "Bearer"},
            )

    async def page(_: web.Request) -> web.FileResponse:
        return web.FileResponse(STATIC / "index.html")

    async def state(request: web.Request) -> web.Response:
        authorise(request)
        try:
            since = int(request.query.get("since", 0))
        except ValueError:
            raise web.HTTPBadRequest(text="'since' must be the version of an earlier answer.\n") from None
        body = msgspec.json.encode(monitor.snapshot(since))
        headers = {"Cache-Control": "no-store", "Viewing-Token": viewing}
        return web.Response(body=body, content_type="application/json", headers=headers)

    async def metrics(request: web.Request) -> web.Response:
        authorise(request)
        body = generate_latest(StatusCollector(monitor.current_status))
        return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"})

    async def add_headers(_: web.Request, response: web.StreamResponse) -> None:
        for name, value in HEADERS.items():
            response.headers.setdefault(name, value)

    app = web.Application()
    app.add_routes([web.get("/", page), web.get("/state", state), web.get("/metrics", metrics)])
    app.router.add_static("/static", STATIC)
    app.on_response_prepare.append(add_headers)
    return app


@contextmanager
def serving(monitor: Monitor, token: str, host: str, port: int) -> Iterator[str]:
    """Serves from the process's background loop, and yields the page's URL."""
    runner = web.AppRunner(application(monitor, token), access_log=None, shutdown_timeout=1)
    with loops.listen(host, port) as listener:
        loops.call(runner.setup())
        try:
            loops.call(web.SockSite(runner, listener).start())
            yield str(URL.build(scheme="http", host=host, port=listener.getsockname()[1], path="/"))
        finally:
            loops.call(runner.cleanup())
