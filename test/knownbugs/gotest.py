"""Runs one Go test as an expected failure: gotest.py PACKAGE_DIRECTORY TEST_NAME. The test includes its control, and calls skiptest.SkipKnownBug."""
import pathlib
import re
import subprocess
import sys

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]


def run_go_test(package_directory: str, test_name: str, bug_pattern: str, *flags: str) -> int:
    """Returns 1 if the output matches bug_pattern, whose group is the summary, 0 if the test passed, and otherwise 2."""
    command = ["go", "test", "-v", "-count=1", "-vet=off", f"-run=^{test_name}$", *flags, "./" + package_directory]
    output = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout
    if match := re.search(bug_pattern, output):
        print("BUG: " + match[1])
        return 1
    if f"--- PASS: {test_name} " in output:
        print(f"OK: {test_name} passed")
        return 0
    print("SET-UP FAILED: " + output)
    return 2


if __name__ == "__main__":
    sys.exit(run_go_test(sys.argv[1], sys.argv[2], r"BUG: (.*)"))
