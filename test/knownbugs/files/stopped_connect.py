#!/usr/bin/env python3
"""Usage: stopped_connect.py CASE [--control]. A tool has a reply without a FIN, and connect gets SIGTERM."""
import json
import socket
import sys
import time

from harness import IS_CONTROL, Cluster, SetupError, run_script

REPLY_START = b"HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\nfirst"


def stop_connect(reply, prepare_stop):
    """Returns the exit code of connect. prepare_stop gets the cluster once the tool has reply."""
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
        server.sendall(reply)
        if tool.makefile("rb").read(len(reply)) != reply:
            raise SetupError("the tool did not get the reply")
        prepare_stop(cluster)
        connect.terminate()
        result = cluster.finish_cli(connect, 60)
        print(result.stderr)
        return result.returncode


def check_paused_server():
    """The server pauses in the middle of its response. --control ends the pass then, which connect reports."""
    code = stop_connect(REPLY_START, lambda cluster: IS_CONTROL and cluster.end_pass())
    return code == 0, f"connect cut a response, and exited {code}"


def check_idle_at_los():
    """The response is whole, and the pass ends at once. --control ends it 16 s later."""
    def end_pass(cluster):
        time.sleep(16 * IS_CONTROL)
        cluster.end_pass()

    code = stop_connect(REPLY_START + b"final", end_pass)
    return code != 0, f"connect reset an idle connection, and exited {code}"


run_script(globals()["check_" + sys.argv[1]])
