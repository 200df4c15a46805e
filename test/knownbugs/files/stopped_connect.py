#!/usr/bin/env python3
"""A tool has a whole response on a keep-alive connection, and connect gets SIGTERM. --control closes the tool first."""
import json
import socket

from harness import IS_CONTROL, Cluster, SetupError, run_script

REPLY = b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwhole"


def check_idle_connection():
    listener = socket.create_server(("127.0.0.1", 0))
    listener.settimeout(30)
    with Cluster(up_arguments=["--forward", f"sat-001:9000=127.0.0.1:{listener.getsockname()[1]}"]) as cluster:
        connect, text = cluster.start_cli("connect", "--json", "--forward", "0=sat-001:9000"), ""
        while not text.endswith("\n}\n"):
            if not (line := connect.stdout.readline()):
                raise SetupError("connect printed no listeners")
            text += line
        tool = socket.create_connection(("127.0.0.1", int(json.loads(text)["forwards"][0]["listen_address"].split(":")[1])), 30)
        tool.sendall(b"GET / HTTP/1.1\r\n\r\n")
        server, _ = listener.accept()
        server.sendall(REPLY)
        with tool.makefile("rb") as reader:
            if reader.read(len(REPLY)) != REPLY:
                raise SetupError("the tool did not get the reply")
        if IS_CONTROL:
            tool.close()
        connect.terminate()
        result = cluster.finish_cli(connect, 60)
        print(result.stderr)
        return result.returncode != 0, f"connect exited {result.returncode} after a whole response"


run_script(check_idle_connection)
