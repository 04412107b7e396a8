"""The live dashboard: static files that poll the API."""

from importlib import resources

_CONTENT_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript"}


def read_assets() -> dict[str, tuple[str, bytes]]:
    """Return the content type and the body of each file, by URL path."""
    return {
        f"/{file.name}".removesuffix("index.html"): (f"{content_type}; charset=utf-8", file.read_bytes())
        for file in resources.files(__name__).iterdir()
        if (content_type := _CONTENT_TYPES.get(file.name.rpartition(".")[2]))
    }
