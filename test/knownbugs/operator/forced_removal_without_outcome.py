"""`fleet spacecraft remove --force` must fail each stream and job, with an event (O15, C6, K10).

Trigger: an upload and a push were partly transmitted in the spacecraft's last pass, and an outbox file is unread in the inbox.
The control saves the upload and the push after that pass, and has no file.
"""
from deployment import *

OUTCOMES = {"delivered", "truncated", "expired", "cancelled", "failed"}


def run(d):
    d.start_cluster(spacecraft_count=2)
    PayloadServer("10.128.1.2", 7000)
    directory = d.start_agent(outbox_settle_s=1)
    if not IS_CONTROL:
        d.write_file(os.path.join(directory, "outbox", "image.raw"), os.urandom(100000))
    d.apply_plan([("gs-1", "sat-1", 0, 10)])
    d.run_command("send", "sat-1:7000", "--wait", profile="alice.laptop", stdin=b"marker")
    d.write_file("firmware", os.urandom(6 << 20))
    time.sleep(12 if IS_CONTROL else 0)
    stream_id = d.get_json("send", "sat-1:7000", "firmware", profile="alice.laptop")["stream_id"]
    d.run_command("push", "firmware", "sat-1:firmware", profile="alice.laptop")
    time.sleep(0 if IS_CONTROL else 12)
    waiter = d.start_process("waiter", "stream", "show", stream_id, "--wait", profile="alice.laptop")
    time.sleep(1)
    inbox_ids = [stream["stream_id"] for stream in d.get_json("stream", "list", "--all", profile="alice.laptop")["streams"] if stream["is_from_payload"]]
    d.run_command("fleet", "spacecraft", "remove", "sat-1", "--force")
    has_returned = wait_until(lambda: waiter.poll() is not None, 60)
    time.sleep(3)
    events = d.list_events("alice.laptop")
    stream_kinds = [event["kind"] for event in events if event.get("stream_id") == stream_id]
    job_kinds = [event["kind"] for event in events if event.get("job_id")]
    inbox_kinds = [event["kind"] for event in events if event.get("stream_id") in inbox_ids]
    is_bug = not OUTCOMES.intersection(stream_kinds) or not job_kinds or not has_returned or len(inbox_kinds) < len(inbox_ids)
    return is_bug, "events of the stream: %s; of the job: %s; of %d discarded inbox files: %s; stream show --wait returned within 60 s: %s" % (
        stream_kinds, job_kinds, len(inbox_ids), inbox_kinds, bool(has_returned))


run_scenario(run)
