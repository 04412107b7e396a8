"""Opens the dashboard in Chromium."""

import contextlib
import functools
import http.client
import http.server
import shutil
import threading

import pytest
from selenium import webdriver
from selenium.webdriver.support.ui import WebDriverWait

from livestage.coordinator import dashboard

needs_chromium = pytest.mark.skipif(
    not (shutil.which("chromium") and shutil.which("chromedriver")), reason="needs Chromium"
)


@contextlib.contextmanager
def serve_static_files():
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=dashboard.__path__[0])
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()


def start_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in (
        "--headless",
        "--no-sandbox",
        "--disable-dev-shm-usage",
        "--disable-background-networking",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--window-size=1280,1000",
    ):
        options.add_argument(argument)
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


def get_texts(browser, selector):
    script = """
        const elements = [...document.querySelectorAll(arguments[0])];
        return elements.filter((element) => element.checkVisibility()).map((element) => element.textContent);
    """
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, text):
    WebDriverWait(browser, 30, 0.1).until(
        lambda _: any(text in actual for actual in get_texts(browser, selector)), f"{selector} lacks {text!r}"
    )
