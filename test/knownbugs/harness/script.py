"""The life cycle of a script, and waiting."""
import datetime
import os
import signal
import sys
import threading
import time
import traceback


class SetupError(Exception):
    pass


def require_result(result, description):
    if not result:
        raise SetupError(description)
    return result


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def sleep_until(seconds):
    time.sleep(max(0, seconds - time.time()))


def wait_until(predicate, timeout_s, interval_s=0.1):
    deadline = time.time() + timeout_s
    while True:
        result = predicate()
        if result or time.time() > deadline:
            return result
        time.sleep(interval_s)


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def run_reproduction(function):
    """function(is_control) returns (is_broken, summary). Exits with 1 if is_broken, 0 if not, and 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_broken, summary = function("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error}", flush=True)
        os._exit(2)
    print(("BUG: " if is_broken else "OK: ") + summary, flush=True)
    os._exit(int(bool(is_broken)))


def repeat_until_broken(function, attempt_count):
    """Returns a function for run_reproduction that runs `function` up to attempt_count times, for a bug that depends on a race."""
    def run_attempts(is_control):
        for attempt in range(1 if is_control else attempt_count):
            is_broken, summary = function(is_control)
            if is_broken:
                break
        return is_broken, f"attempt {attempt + 1}: {summary}"
    return run_attempts
