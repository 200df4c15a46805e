"""Usage: pull_queues_only_64_sources.py [--control].

A pull of 100 files (--control: 60) is interrupted in a gap, and says that they still come down. A pass follows with no client online.
The repeat, in the next gap, must collect every file.
"""
from harness import *


def check_pull():
    with Cluster() as cluster:
        names = [f"scene-{index}" for index in range(60 if IS_CONTROL else 100)]
        for name in names:
            write_file(os.path.join(cluster.payload_directory, name), os.urandom(1000))
        os.mkdir(cluster.get_path("output"))
        arguments = ["pull", *[f"sat-001:{name}" for name in names], "output"]
        cluster.end_pass()
        pull = cluster.start_cli(*arguments)
        time.sleep(6)
        pull.send_signal(signal.SIGINT)
        print(cluster.finish_cli(pull).stderr.splitlines()[-1])
        cluster.start_pass()
        time.sleep(6)
        cluster.end_pass()
        result = cluster.run_cli(*arguments, timeout_s=10)
        stored_count = len(set(list_files(cluster.get_path("output"))) & set(names))
        return stored_count < len(names), f"the repeat stored {stored_count} of {len(names)} files, exit code {result.returncode}"


run_script(check_pull)
