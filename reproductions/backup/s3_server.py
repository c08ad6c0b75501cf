"""A minimal S3 server in memory, on loopback: GET with ranges, HEAD, conditional PUT, list and delete."""

import hashlib
import http.server
import os
import re
import threading
import urllib.parse

for name in [it for it in os.environ if it.startswith("AWS_")]:
    del os.environ[name]
os.environ.update(
    AWS_ACCESS_KEY_ID="test",
    AWS_SECRET_ACCESS_KEY="test",
    NO_PROXY="127.0.0.1",
    no_proxy="127.0.0.1",
)


def compute_etag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def handle_call(self):
        url = urllib.parse.urlparse(self.path)
        key, query = url.path[1:].partition("/")[2], dict(urllib.parse.parse_qsl(url.query, True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        method, request_headers = self.command, self.headers

        def execute_call():
            return self.server.execute_call(method, key, query, request_headers, body)

        status, headers, content = self.server.intercept_call(method, key, execute_call)
        self.send_response(status)
        for header in {
            "Content-Length": len(content),
            "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT",
            **headers,
        }.items():
            self.send_header(*header)
        self.end_headers()
        if method != "HEAD":
            self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_call


class S3Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), Handler)
        self.objects, self.lock = {}, threading.Lock()
        self.intercept_call = lambda method, key, execute_call: execute_call()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def get_url(self, prefix):
        return f"s3://books/{prefix}?endpoint=http://127.0.0.1:{self.server_port}&region=local"

    def execute_call(self, method, key, query, headers, body):
        with self.lock:
            content = self.objects.get(key)
            if "list-type" in query:
                prefix = query.get("prefix", "")
                names = sorted(
                    {
                        prefix + "".join(it[len(prefix) :].partition("/")[:2])
                        for it in self.objects
                        if it.startswith(prefix)
                    }
                )
                items = [
                    f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>"
                    if it.endswith("/")
                    else f"<Contents><Key>{it}</Key><Size>{len(self.objects[it])}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
                    for it in names
                ]
                return (
                    200,
                    {},
                    f"<ListBucketResult>{''.join(sorted(items))}</ListBucketResult>".encode(),
                )
            if method in ("POST", "DELETE"):
                keys = re.findall(r"<Key>(.*?)</Key>", body.decode()) or [key]
                for key in keys:
                    self.objects.pop(key, None)
                return (
                    200,
                    {},
                    f"<DeleteResult>{''.join(f'<Deleted><Key>{it}</Key></Deleted>' for it in keys)}</DeleteResult>".encode(),
                )
            if method == "PUT":
                etag = None if content is None else compute_etag(content)
                if ("If-None-Match" in headers and etag) or headers.get("If-Match", etag) != etag:
                    return 412, {}, b""
                self.objects[key] = body
                return 200, {"ETag": compute_etag(body)}, b""
        if content is None:
            return 404, {}, b""
        if match := re.fullmatch(r"bytes=(\d+)-(\d+)", headers.get("Range", "")):
            first, last = int(match[1]), min(int(match[2]), len(content) - 1)
            return (
                (
                    206,
                    {"Content-Range": f"bytes {first}-{last}/{len(content)}"},
                    content[first : last + 1],
                )
                if first <= last
                else (416, {}, b"")
            )
        return 200, {"ETag": compute_etag(content)}, content
