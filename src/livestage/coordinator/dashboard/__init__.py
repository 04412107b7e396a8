"""The live dashboard: static files that poll `/v1/status` and `/v1/commits`."""

from importlib import resources

from aiohttp import web
from aiohttp.typedefs import Handler

from livestage.protocol.api import DASHBOARD_HEADERS

_ASSETS = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
}


def list_dashboard_routes() -> list[web.RouteDef]:
    return [web.get(path, _create_handler(*asset)) for path, asset in _ASSETS.items()]


def _create_handler(file_name: str, content_type: str) -> Handler:
    body = resources.files(__name__).joinpath(file_name).read_bytes()

    async def get_asset(request: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=DASHBOARD_HEADERS)

    return get_asset
