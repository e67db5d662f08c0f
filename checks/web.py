"""HTTP calls that never raise: no answer is the code 0."""

import http.client
import json
import time
from urllib.parse import urlsplit

NO_ANSWER = (OSError, http.client.HTTPException)


def connect(url, timeout_s):
    return http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)


class Client:
    """One kept-alive connection."""

    def __init__(self, url, timeout_s=1):
        self.connection = connect(url, timeout_s)

    def call(self, path, body=None, headers=None):
        try:
            self.connection.request("GET" if body is None else "POST", path, body, headers or {})
            answer = self.connection.getresponse()
            text = answer.read().decode()
        except NO_ANSWER:
            self.connection.close()
            return 0, None
        is_json = "json" in answer.getheader("Content-Type", "")
        return answer.status, json.loads(text) if is_json else text

    def send_batch(self, batch, key):
        body, headers = batch
        return self.call("/v1/records", body, headers | {"Idempotency-Key": key})


def get(url, path):
    return Client(url).call(path)


def wait_for(condition, timeout_s, pause_s=0.01):
    """The condition's first true value, or None."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(pause_s)
    return None
