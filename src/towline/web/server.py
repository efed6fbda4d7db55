"""Serves the page and its data. It only reads, and shows each person what the command line would."""

import secrets
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from aiohttp import web

from towline.host.home import Home
from towline.net import sockets
from towline.net.handshake import Credential, identify, serial_of
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.web.page import render_page

Ask = Callable[[Identity, Any], Awaitable[Any]]
_Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
_STATUS_BY_CODE = {"unknown_job": 404, "denied": 403, "not_leader": 503}
_PERSON = web.RequestKey("person", Identity)


class WebServer:
    def __init__(self, runner: web.AppRunner, url: str) -> None:
        self._runner, self.url = runner, url

    async def close(self) -> None:
        await self._runner.cleanup()


async def start_web(home: Home, own: Identity, address: str, ask: Ask, metrics: Callable[[], bytes]) -> WebServer:
    """The coordinator's server: HTTPS, for callers that show a credential of the deployment."""
    credential = Credential(home, own)

    def admit(request: web.Request) -> Identity:
        certificate = request.get_extra_info("peercert")
        if credential.revocations.is_revoked(identify(certificate), serial_of(certificate)):
            raise web.HTTPForbidden(text="This credential has been revoked.")
        return identify(certificate)

    async def serve_metrics(request: web.Request) -> web.Response:
        return web.Response(body=metrics(), content_type="text/plain")

    app = _application(admit, ask)
    app.router.add_get("/metrics", serve_metrics)
    return await _start(app, home, address, credential)


async def start_local_web(home: Home, person: Identity, port: int, ask: Ask) -> WebServer:
    """For a browser that holds no credential: plain HTTP on loopback, behind a secret path."""
    secret = secrets.token_urlsafe(24)

    def admit(request: web.Request) -> Identity:
        if not secrets.compare_digest(request.match_info.get("secret", "").encode(), secret.encode()):
            raise web.HTTPForbidden(text="Open the address that `towline web` printed.")
        return person

    server = await _start(_application(admit, ask, "/{secret}"), home, f"127.0.0.1:{port}", None)
    server.url += f"{secret}/"
    return server


def _application(admit: Callable[[web.Request], Identity], ask: Ask, prefix: str = "") -> web.Application:
    html = render_page()

    @web.middleware
    async def guard(request: web.Request, handler: _Handler) -> web.StreamResponse:
        request[_PERSON] = admit(request)
        try:
            response = await handler(request)
        except Refusal as refusal:
            response = web.Response(status=_STATUS_BY_CODE.get(refusal.code, 400), text=str(refusal))
        except ConnectionError as error:
            response = web.Response(status=503, text=str(error))
        response.headers.update({"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"})
        return response

    async def page(request: web.Request) -> web.Response:
        return web.Response(text=html, content_type="text/html")

    async def add_slash(request: web.Request) -> web.Response:
        return web.Response(status=307, headers={"Location": f"{request.path}/"})

    async def overview(request: web.Request) -> web.Response:
        person = request[_PERSON]
        return _json({"timeline": await ask(person, api.GetTimeline()), "sites": await ask(person, api.GetSites())})

    async def job(request: web.Request) -> web.Response:
        person, job = request[_PERSON], request.match_info["id"]
        (status,) = await ask(person, api.GetJobs(ids=[job]))
        return _json({"status": status, "story": await ask(person, api.GetStory(id=job))})

    app = web.Application(middlewares=[guard], client_max_size=1024)
    app.add_routes(
        [web.get(f"{prefix}/", page), web.get(f"{prefix}/overview", overview), web.get(f"{prefix}/jobs/{{id}}", job)]
    )
    if prefix:
        app.router.add_get(prefix, add_slash)
    return app


def _json(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


async def _start(app: web.Application, home: Home, address: str, credential: Credential | None) -> WebServer:
    try:
        sock = sockets.bind(address, home.path)
    except OSError as error:
        raise Refusal(f"cannot serve the web page on {address}: {error.strerror}") from None
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    await web.SockSite(runner, sock, ssl_context=credential.answering if credential else None).start()
    return WebServer(runner, f"{'https' if credential else 'http'}://{sockets.bound_address(sock, address)}/")
