"""The outbox has `scene/band.raw`, and later a file `scene` of 6 MiB (--small: 10 bytes). They are exported to SeaweedFS (WEED). It needs root.

Both must be stored, if need be under the fallback name. --control names the second file `other`.
"""
import atexit
import contextlib
import random
import re
import urllib.request

from harness import *

ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret"}
# SeaweedFS names Unix sockets in /tmp after its gRPC ports, so the ports must differ between network namespaces too.
STORE_PORT = 2000 + 4 * random.randrange(900)
PORTS = {name: STORE_PORT + index for index, name in enumerate(("s3", "master", "volume", "filer"))}


def call_store(method, path, body=None):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(f"http://127.0.0.1:{STORE_PORT}{path}", body, method=method), timeout=20).read() or b"ok"
    except OSError:
        return None


def remove_store_sockets():
    for name, port in PORTS.items():
        with contextlib.suppress(OSError):
            os.remove(f"/tmp/seaweedfs-{name}-grpc-{port + 10000}.sock")


def start_store(cluster):
    actions = ["Admin", "Read", "Write", "List"]
    identities = [{"name": "anonymous", "actions": actions}, {"name": "test", "actions": actions, "credentials": [{"accessKey": "test", "secretKey": "test-secret"}]}]
    config_path = write_file(cluster.get_path("store", "s3.json"), json.dumps({"identities": identities}).encode())
    store = cluster.start_process([os.environ.get("WEED", "weed"), "server", "-ip=127.0.0.1", "-dir=" + cluster.get_path("store"), "-s3", "-s3.config=" + config_path,
                                   "-master.volumeSizeLimitMB=64", "-volume.max=30", "-volume.minFreeSpace=0", "-filer.localSocket=" + cluster.get_path("f.sock"),
                                   "-s3.localSocket=" + cluster.get_path("s.sock"), *(f"-{name}.port={port}" for name, port in PORTS.items())], "store.log", cwd=cluster.get_path("store"))
    atexit.register(remove_store_sockets)
    wait_until(lambda: call_store("PUT", "/imagery"), 90, "bucket creation", 0.5)
    wait_until(lambda: call_store("PUT", "/imagery/probe", bytes(1 << 20)), 60, "first object", 0.5)
    return store


def check_export():
    enter_private_namespaces()
    with Cluster(downlink_bps=400_000_000) as cluster:
        store, outbox = start_store(cluster), os.path.join(cluster.payload_directory, "outbox")
        cluster.run_json("bucket", "set", "demo", "s3://imagery/raw", "--endpoint", f"http://127.0.0.1:{STORE_PORT}", profile="operator", environment=ENVIRONMENT)
        for name in ("scene/band.raw", "other" if IS_CONTROL else "scene"):
            shutil.rmtree(os.path.join(outbox, "scene"), ignore_errors=True)
            content = os.urandom(10 if "--small" in sys.argv else 6 << 20)
            write_file(os.path.join(outbox, name), content)
            wait_until(lambda: not list_files(outbox), 60, "empty outbox")
            is_inbox_empty = wait_until(lambda: not cluster.run_json("stream", "list", "--all", "--pending")["streams"], 20, interval_s=0.5)
        keys = re.findall(r"<Key>(.*?)</Key>", call_store("GET", "/imagery?list-type=2&prefix=raw/").decode())
        is_stored = any(call_store("GET", "/imagery/" + key) == content for key in keys)
        print([(event["kind"], event.get("reason")) for event in cluster.run_json("events", "--all")["events"] if event["kind"].startswith("store")])
        store.kill()
        return not is_stored, f"second file stored: {is_stored}; inbox empty: {bool(is_inbox_empty)}; keys: {keys}"


run_script(check_export)
