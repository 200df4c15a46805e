#!/usr/bin/env python3
"""slips-1: a full spacecraft disk stalls a connected upload, which the payload's idle timeout then fails. --control leaves the disk free."""
from netcluster import *

CLONE_NEWNS = 0x20000
IDLE_TIMEOUT_S = 5
UPLOAD_BYTES = 300_000


class IdleTimeoutServer(RecordingServer):
    def read_connection(self, connection, entry):
        connection.settimeout(IDLE_TIMEOUT_S)
        super().read_connection(connection, entry)


def reproduce_bug(is_control):
    require_result(libc.unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    cluster = Cluster(station_count=1, shard_count=1)
    directory = cluster.directory + "/data/sat-001"
    os.makedirs(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", directory], check=True)
    with cluster, contextlib.ExitStack() as cleanup:
        cleanup.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        server = IdleTimeoutServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        if not is_control:
            subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(directory).used + (1 << 16)}", directory], check=True)
        time.sleep(3)
        stream_id = send_stream(cluster, bytes(UPLOAD_BYTES))
        time.sleep(3 * IDLE_TIMEOUT_S)
        subprocess.run(["mount", "-o", "remount,size=2g", directory], check=True)
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 30), "the upload has no outcome after 30 s with free space")
        stream = get_stream(cluster, stream_id)
        return stream["state"] != "delivered", f"{stream['state']} ({stream.get('reason')}); the payload got {[len(entry['data']) for entry in server.connections]} of {UPLOAD_BYTES} bytes"


run_reproduction(reproduce_bug)
