"""`receive` skips a file that a client of 73b1aa6 copied to an equally named bucket of another store.

That client is $PASSVPN_OLD, or is built from the Git history. --control makes both copies with the current one.
"""
import http.server

from mixedcluster import *


class StoreHandler(http.server.BaseHTTPRequestHandler):
    def do_HEAD(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.has_file |= self.command == "PUT" and "scene" in self.path
        self.send_response(404 if self.command == "HEAD" and "scene" in self.path else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_GET = do_PUT = do_DELETE = do_HEAD


def receive_into_new_store(cluster, executable):
    """Returns whether the store got the file."""
    with cluster.core.enter_namespace():
        store = http.server.ThreadingHTTPServer(("127.0.0.1", 0), StoreHandler)
        store.has_file = False
        start_thread(store.serve_forever)
        subprocess.run([executable, "receive", "s3://imagery", "--endpoint", f"http://127.0.0.1:{store.server_port}"], check=True, timeout=60,
                       env=cluster.environment | {"PASSVPN_PROFILE": cluster.profile_paths["a1"], "PASSVPN_STATE_DIR": cluster.directory + "/state",
                                                  "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"})
    return store.has_file


def reproduce_bug(is_control):
    with tempfile.TemporaryDirectory() as directory, create_cluster(station_count=1) as cluster:
        first_client = PASSVPN if is_control else os.environ.get("PASSVPN_OLD") or build_release(directory)
        root = cluster.directory + "/payload"
        os.makedirs(root + "/outbox")
        with open(root + "/outbox/scene", "w") as file:
            file.write("content")
        with open(root + ".json", "w") as file:
            json.dump({"address": cluster.payload_addresses["sat-001", "alpha"], "directory": root}, file)
        add_inbox_route(cluster)
        cluster.commands["agent"], cluster.namespaces["agent"] = [PASSVPN, "agent", "--config", root + ".json"], cluster.namespaces["sat-001"]
        cluster.start_node("agent")
        cluster.open_pass()
        require_result(wait_until(lambda: not os.path.exists(root + "/outbox/scene"), 60), "the outbox still has the file after 60 s")
        require_result(receive_into_new_store(cluster, first_client), "the first store did not get the file")
        has_file = receive_into_new_store(cluster, PASSVPN)
        return not has_file, f"receive exited 0, and the second store has the file: {has_file}"


run_reproduction(reproduce_bug)
