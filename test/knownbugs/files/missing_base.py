"""A payload edits a pushed file in place, so the base of the next delta is missing, and `push --wait` sends the whole file.

lifetime:  the new attempt gets a new lifetime, so its --then command runs after --lifetime.
suspended: the same, with a client that is suspended until after the lifetime.
after:     a `push --after` does not follow the job to its new stream, and its command runs first.
--control omits the edit.
"""
import os
import signal
import sys
import time

from harness import *

CASE, LIFETIME_S = sys.argv[1], 20


def check():
    server = CommandServer()
    with Cluster(up_arguments=["--forward", f"sat-001:9000=127.0.0.1:{server.port}"]) as cluster:
        content, installed_path = os.urandom(3_000_000), os.path.join(cluster.payload_directory, "table")
        write_file(cluster.get_path("table"), content)
        cluster.run_json("push", "table", "sat-001:table", "--wait")
        if not IS_CONTROL:
            with open(installed_path, "ab") as file:
                file.write(b"edited on board")
        write_file(cluster.get_path("table"), content + b"version 2")
        cluster.end_pass()
        if CASE == "after":
            first = cluster.run_json("push", "table", "sat-001:table", "--then", "9000=load-table")
            write_file(cluster.get_path("program"), b"needs version 2")
            second = cluster.run_json("push", "program", "sat-001:program", "--after", first["targets"][0]["stream_id"], "--then", "9000=start-program")
            waiting = cluster.start_cli("job", "show", first["job_id"], "--wait")
            cluster.start_pass()
            wait_until(lambda: "start-program" in server.lines, 60, "the second command")
            target = cluster.run_json("job", "show", first["job_id"])["targets"][0]
            cluster.finish_cli(waiting)
            print({key: target.get(key) for key in ("state", "stream_id", "delivered_bytes", "uplink_bytes")}, cluster.get_states(first["job_id"]), cluster.get_states(second["job_id"]))
            return server.lines != ["load-table", "start-program"], f"commands ran in the order {server.lines}"
        cluster.apply_plan([16 if CASE == "lifetime" else 4, 7200])
        push = cluster.start_cli("push", "table", "sat-001:table", "--lifetime", f"{LIFETIME_S}s", "--then", "9000=fire", "--wait")
        wait_until(lambda: cluster.run_json("job", "list")["jobs"][0]["targets"][0]["state"] in ("queued", "active"), 10, "saved push")
        saved_at = time.monotonic()
        if CASE == "suspended":
            push.send_signal(signal.SIGSTOP)
            wait_until(lambda: server.lines, 2 * LIFETIME_S)
            push.send_signal(signal.SIGCONT)
        wait_until(lambda: server.lines or push.poll() is not None, 60)
        elapsed_s, result = time.monotonic() - saved_at, cluster.finish_cli(push)
        print(result.returncode, result.stdout, result.stderr[-300:])
        return bool(server.lines) and elapsed_s > LIFETIME_S + 3, f"commands {server.lines} at {elapsed_s:.1f} s after the push was saved, with --lifetime {LIFETIME_S}s"


run_script(check)
