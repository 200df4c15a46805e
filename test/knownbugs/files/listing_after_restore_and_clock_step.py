"""A listing shows a pushed file that a restore of the payload's directory has removed.

Trigger: the listing is requested before the push ends, and answered after the restore. The payload's clock is set back meanwhile (not with --control).
"""
import zlib

from harness import *


def advance_start_number(cluster, offset_ms):
    """Leaves the record of a start whose clock was offset_ms ahead, because one process cannot have its own CLOCK_REALTIME."""
    path = os.path.join(cluster.payload_directory, ".passvpn", "run")
    record, now_ms = read_file(path)[4:], time.time_ns() // 10**6
    start = next(index for index in range(len(record)) if abs(int.from_bytes(record[index:index + 8], "big") - now_ms) < 600_000)
    record = record[:start] + (now_ms + offset_ms).to_bytes(8, "big") + record[start + 8:]
    write_file(path, zlib.crc32(record).to_bytes(4, "little") + record)


def check_listing():
    with Cluster() as cluster:
        cluster.attach_tun_payload()
        cluster.start_agent()
        write_file(cluster.get_path("table"), b"content")
        cluster.run_json("push", "table", "sat-001:first", "--wait")
        cluster.kill_agent()
        shutil.copytree(cluster.payload_directory, cluster.get_path("backup"))
        advance_start_number(cluster, 0 if IS_CONTROL else 3_600_000)
        cluster.start_agent()
        cluster.end_pass()
        write_file(cluster.get_path("large"), os.urandom(8 << 20))
        push_expedited = lambda source, path: cluster.run_json("push", source, "sat-001:" + path, "--priority", "expedited")["job_id"]
        backlog_id = push_expedited("large", "large")  # It keeps the listing's request out of the spool.
        cluster.run_cli("file", "list", "sat-001")
        push_id = push_expedited("table", "table")
        cluster.run_cli("job", "cancel", backlog_id)
        backlog_id = push_expedited("large", "larger")
        cluster.start_pass()
        cluster.wait_for_job(push_id)
        cluster.end_pass()
        listing_id = next(job["job_id"] for job in cluster.run_json("job", "list")["jobs"] if job["operation"] == "list")
        if cluster.get_states(listing_id) == ["completed"]:
            raise SetupError("the listing was answered before the restore")
        cluster.run_cli("job", "cancel", backlog_id)
        cluster.kill_agent()
        shutil.rmtree(cluster.payload_directory)
        os.rename(cluster.get_path("backup"), cluster.payload_directory)
        cluster.start_agent()
        cluster.start_pass()
        cluster.wait_for_job(listing_id)
        paths = [file["path"] for file in cluster.run_json("file", "list", "sat-001", "--cached")["files"]]
        return "table" in paths, f"the payload has only the file first, and the listing has {paths}"


enter_private_namespaces()
run_script(check_listing)
