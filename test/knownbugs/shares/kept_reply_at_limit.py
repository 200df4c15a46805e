"""Usage: kept_reply_at_limit.py CASE [--control] [--below-limit] [--local-copy].

A pull stops halfway, and the payload removes the file. After the trigger of CASE, a repeat must store the file from the reply in custody.
The reply exceeds the downlink limit, unless --below-limit is given. With --local-copy, the state directory has space for it.
"""
from harness import *


class FailedPull:
    """Pulls 40 MiB to a 25 MiB file system, and then removes the source."""

    def __init__(self, cluster):
        require_value(LIBC.unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        self.cluster, self.content = cluster, os.urandom(40 * MIB)
        self.disk = self.mount_disk("disk", 25)
        os.environ["PASSVPN_STATE_DIR"] = self.mount_disk("state", 200 if "--local-copy" in sys.argv else 20)
        cluster.start_cluster([("gs-01", "sat-001", 0, 3000, 2_000_000, 200_000_000)], downlink_limit_bytes=0 if "--below-limit" in sys.argv else 16 * MIB)
        self.source, self.destination = os.path.join(cluster.manifest["spacecraft"][0]["payload_directory"], "scene"), os.path.join(self.disk, "scene")
        self.write_source(self.content)
        require_value("the reply is kept" in self.run_pull(), "the first pull did not keep its reply")
        time.sleep(3)
        os.remove(self.source)

    def mount_disk(self, name, size_mib):
        os.mkdir(path := os.path.join(self.cluster.directory, name))
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "none", path], check=True)
        self.cluster.cleanups.append(lambda: subprocess.run(["umount", "-l", path], check=False))
        return path

    def write_source(self, content):
        with open(self.source, "wb") as file:
            file.write(content)

    def grow_disk(self):
        subprocess.run(["mount", "-o", "remount,size=200m", self.disk], check=True)

    def run_pull(self):
        try:
            result = self.cluster.run_cli("pull", "sat-001:scene", self.destination, profile=self.cluster.engineer_profile, timeout_s=35)
        except subprocess.TimeoutExpired:
            log_message("pull did not end within 35 s")
            return ""
        log_message(f"pull exited {result.returncode}: {result.stderr.decode()[-600:]}")
        return result.stderr.decode()

    def check_repeat(self):
        if not os.path.exists(self.destination):
            self.run_pull()
        for stream in ApiClient(self.cluster.engineer_profile).get_json("/v1/streams")["streams"]:
            log_message({key: value for key, value in stream.items() if "reply" in key or key == "stream_id"})
        if not os.path.exists(self.destination):
            return True, "the repeat did not store the file"
        with open(self.destination, "rb") as file:
            is_equal = file.read() == self.content
        return not is_equal, f"the stored file equals the source: {is_equal}"


def check_interrupted_repeat(pull):
    """The source has grown, and a repeat on the full disk gets SIGINT after its new request (--control: it fails by itself)."""
    pull.content += b"appended"
    pull.write_source(pull.content)
    process = pull.cluster.start_process([PASSVPN, "pull", "sat-001:scene", pull.destination, "--profile", pull.cluster.engineer_profile], "repeat")
    require_value(wait_until(lambda: pull.cluster.read_log("repeat").count("request saved") > 1, 20, 0.002), "the repeat sent no new request")
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
    process.wait(60)
    pull.grow_disk()
    return pull.check_repeat()


def check_replaced_source(pull):
    """The payload has other content at the path during a second pull, which does not fit either (--control: the same content)."""
    pull.write_source(pull.content if IS_CONTROL else os.urandom(40 * MIB))
    pull.run_pull()
    os.remove(pull.source)
    pull.grow_disk()
    return pull.check_repeat()


run_script(lambda cluster: globals()["check_" + sys.argv[1]](FailedPull(cluster)))
