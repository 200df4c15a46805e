"""The HTTP proxy of `connect` must pass a request body on unchanged (B1, B6, K23, K27).

Trigger: curl uploads a chunked body to a server that sends its response headers first, as one that reports progress does.
--content-length uploads 200 kB with a Content-Length instead.
--complete-response: the server sends a whole 202 response first, and then reads the body.
The control sends the same request through SOCKS5.
"""
import sys

from floating import *

HAS_LENGTH, IS_RESPONSE_COMPLETE = "--content-length" in sys.argv, "--complete-response" in sys.argv


def run_upload(deployment):
    content, bodies = b"".join(b"%09d\n" % index for index in range(20_000 if HAS_LENGTH else 200_000)), []

    def serve_upload(connection):
        reader, body = connection.makefile("rb"), bytearray()
        bodies.append(body)
        while reader.readline().strip():
            pass
        if IS_RESPONSE_COMPLETE:
            connection.sendall(b"HTTP/1.1 202 Accepted\r\nContent-Length: 3\r\n\r\nok\n")
        else:
            connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nreceiving\n")
        if HAS_LENGTH:
            body += reader.read(len(content))
        else:
            while size := int(reader.readline(), 16):  # This raises unless the last chunk arrives.
                body += reader.read(size)
                reader.readline()
        connection.sendall(b"" if IS_RESPONSE_COMPLETE else b"stored\n")

    deployment.start_cluster()
    deployment.apply_plan([("gs-1", "sat-1", 0, 600)], uplink_bps=20_000_000)
    serve_payload(80, serve_upload)
    deployment.start_process("connect", "connect", profile="alice.laptop")
    require(wait_until(lambda: "using" in deployment.read_log("connect"), 20), "connect did not start: " + deployment.read_log("connect"))
    deployment.write_file("image.bin", content)
    result = subprocess.run(["curl", "-sS", "--fail", "--max-time", "60", "--noproxy", "", "-H", "Expect:", "--limit-rate", "200k" if HAS_LENGTH else "2M",
                             "-x", "socks5h://127.0.0.1:1080" if IS_CONTROL else "http://127.0.0.1:3128",
                             "-T", deployment.get_path("image.bin") if HAS_LENGTH else "-", "http://sat-1/image"], input=content, capture_output=True, check=False)
    require(wait_until(lambda: bodies, 20), f"no request arrived: {result}")
    time.sleep(2)
    states = [stream["state"] for stream in deployment.get_json("stream", "list", profile="alice.laptop")["streams"]]
    return bodies != [content], (f"the server got {len(bodies[0])} of {len(content)} bytes; is a prefix: {content.startswith(bodies[0])}; "
                                 f"curl exited {result.returncode} with {result.stdout + result.stderr}; streams: {states}")


run_scenario(run_upload)
