"""Headless Chromium, driven through chromedriver on loopback."""

import json
import os
import re
import subprocess
import urllib.request

from harness import PATIENCE_S, wait_until

FLAGS = (
    "headless disable-gpu disable-quic no-first-run disable-background-networking disable-component-update disable-sync"
)
ENTER = "\ue007"  # as WebDriver names the key


class Browser:
    def __init__(self, folder):
        self._folder = folder
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def __enter__(self):
        self._folder.mkdir()
        log = self._folder / "driver.log"
        with log.open("w") as output:
            self._driver = subprocess.Popen(["chromedriver", "--port=0"], stdout=output, stderr=output)
        try:
            port = wait_until(lambda: re.search(r"successfully on port (\d+)", log.read_text()), "chromedriver")[1]
            flags = [f"--{flag}" for flag in FLAGS.split()] + [f"--user-data-dir={self._folder / 'profile'}"]
            if os.geteuid() == 0:
                flags.append("--no-sandbox")
            wanted = {"goog:chromeOptions": {"args": flags}, "goog:loggingPrefs": {"browser": "WARNING"}}
            self._url = f"http://127.0.0.1:{port}/session"
            self._url += "/" + self.call("", {"capabilities": {"alwaysMatch": wanted}})["sessionId"]
        except BaseException:
            self._stop_driver()
            raise
        return self

    def __exit__(self, *error):
        try:
            self.call("", method="DELETE")
        finally:
            self._stop_driver()

    def call(self, path, body=None, method=None):
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self._url + path, data, {"Content-Type": "application/json"}, method=method)
        with self._opener.open(request, timeout=PATIENCE_S) as response:
            return json.load(response)["value"]

    def open(self, url):
        self.call("/url", {"url": url})

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((found) => found.textContent)"
        return self.run(script, selector)

    def run(self, script, *arguments):
        return self.call("/execute/sync", {"script": script, "args": arguments})

    def type(self, selector, text):
        (element,) = self.call("/element", {"using": "css selector", "value": selector}).values()
        self.call(f"/element/{element}/value", {"text": text})

    def press(self, selector):
        """Holds the mouse's button down. It aims at a place, since a redraw replaces the element."""
        script = """const found = document.querySelector(arguments[0]); found.scrollIntoView({block: 'center'});
            const box = found.getBoundingClientRect(); return [box.x + box.width / 2, box.y + box.height / 2]"""
        x, y = map(round, self.run(script, selector))
        self._mouse({"type": "pointerMove", "x": x, "y": y}, {"type": "pointerDown", "button": 0})

    def release(self):
        self._mouse({"type": "pointerUp", "button": 0})

    def devtools(self, command, **parameters):
        return self.call("/goog/cdp/execute", {"cmd": command, "params": parameters})

    def resize(self, width, height):
        self.devtools(
            "Emulation.setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=False
        )

    def _mouse(self, *actions):
        self.call("/actions", {"actions": [{"type": "pointer", "id": "mouse", "actions": actions}]})

    def errors(self):
        """What the page has logged as a warning or worse."""
        return self.call("/se/log", {"type": "browser"})

    def _stop_driver(self):
        self._driver.terminate()
        self._driver.wait()
