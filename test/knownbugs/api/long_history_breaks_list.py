"""With a long history, a filtered `stream list` never succeeds on a healthy cluster (K5, C26).

The listing decodes every finished stream of the engineer on that shard, and the call has a timeout of 5 s.
The script adds streams that expire at once, in steps, up to about a quarter of the default event quota. It can take 10 minutes and 5 GB of disk.

--control lists without a filter.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

STEP_COUNT, CONNECTION_COUNT, STREAMS_PER_CONNECTION = 13, 100, 1000
os.environ.setdefault("GOMAXPROCS", "2")


def open_streams(account):
    body = json.dumps({"target": "sat-001", "port": 7, "lifetime_s": 1})
    request = f"POST /v1/streams HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {account.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    connection, opened_count = account.open_connection(), 0
    connection.connect()
    for _ in range(STREAMS_PER_CONNECTION):
        connection.sock.sendall(request)
        opened_count += connection.sock.recv(1 << 16).startswith(b"HTTP/1.1 200")  # A response is one TLS record.
    connection.close()
    return opened_count


def check_list():
    # The plan has volume, so the streams are admitted, but the radio has no carrier.
    with Cluster([("gs-01", "sat-001", 0, 3500, 2_000_000, 50_000_000)], queue_limit_bytes=2 << 30, radio_rows=[("gs-01", "sat-001", 0, 3500, 10, 1, 1)]) as cluster:
        engineer, stream_count = cluster.engineer, 0
        for _ in range(STEP_COUNT):
            with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
                stream_count += sum(pool.map(open_streams, [engineer] * CONNECTION_COUNT))
            time.sleep(3)
            started_at, result = time.time(), engineer.run_command("stream", "list", *([] if IS_CONTROL else ["--state", "failed"]))
            summary = f"with {stream_count} finished streams, stream list exited {result.returncode} after {time.time() - started_at:.1f} s. {result.stderr.decode().strip()}"
            print(summary, flush=True)
            if result.returncode != 0:
                time.sleep(20)
                repeat = engineer.run_command("stream", "list", *([] if IS_CONTROL else ["--state", "failed"]))
                print("is_healthy:", cluster.operator.run_json("status")["is_healthy"], "; exit code without a filter:", engineer.run_command("stream", "list").returncode)
                if repeat.returncode != 0:
                    return True, summary + " (also when repeated on the idle cluster)"
        return False, summary


run_check(check_list)
