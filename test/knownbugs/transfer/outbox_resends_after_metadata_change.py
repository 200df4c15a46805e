"""A job on the payload runs `chmod -R a+r outbox` every 4 s, which changes no mode, content or modification time.

The outbox file must come down. --links instead has 12 hard links of one file in the outbox, each of which must come down once.
--control has neither the job nor links.
"""
from harness import *


def check_outbox():
    with Cluster() as cluster:
        outbox, uses_links = os.path.join(cluster.payload_directory, "outbox"), "--links" in sys.argv
        file_count, file_bytes = 12 if uses_links else 1, 1 << 20
        first_path = write_file(os.path.join(outbox, "0.raw"), os.urandom(file_bytes))
        for index in range(1, file_count):
            (shutil.copy if IS_CONTROL else os.link)(first_path, os.path.join(outbox, f"{index}.raw"))
        for _ in range(15):
            if not IS_CONTROL and not uses_links:
                subprocess.run(["chmod", "-R", "a+r", outbox], check=False)
            if wait_until(lambda: not list_files(outbox), 4):
                break
        saved_bytes = sum(stream["reply_saved_bytes"] for stream in cluster.run_json("stream", "list", "--all")["streams"])
        remaining_count = len(list_files(outbox))
        return remaining_count > 0 or saved_bytes > 1.5 * file_count * file_bytes, f"{remaining_count} of {file_count} files are still on board; {saved_bytes >> 20} MiB came down for {file_count} MiB"


run_script(check_outbox)
