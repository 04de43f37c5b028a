# Turns the reports of one system into the summary line of the script compare.
def round_to($digits): pow(10; $digits) as $scale | . * $scale | round / $scale;
def get_cores: .server_cpu_seconds / .duration_seconds;
def get_rate: [.operations[].achieved_rate] | add;

def format_load:
  "\(get_rate | round) ops/s on \(get_cores | round_to(2)) cores = \(get_rate / get_cores | round)/core, read p99 \(.reads.calm.p99_ms | round_to(2)) ms";

# The calm p99 leaves out only 5 s, so it includes the end of a longer recovery.
def get_median_p99_before_kill:
  [.timeline.get[:.faults[0].at_seconds][].p99_ms] | sort | .[length / 2 | floor];

def format_main:
  "main: \(format_load) (gets in the median second before the kill: \(get_median_p99_before_kill | round_to(2)) ms), slow reads \(.slow_read_count), unavailable \(.faults[0].read_unavailable_ms | round)/\(.faults[0].write_unavailable_ms | round) ms";

def format_search:
  "highest load: \(if any(.search[]; .held) then "" else "none held; lowest " end)\(format_load)";

# The newest of a meter's 31 rows is still in memory, so the files hold 30.
def format_scan:
  "scan: \(.operations.scan.row_count / .server_cpu_seconds | round) rows/core-second, \(.storage.stored_bytes / (.preload.row_count * 30 / 31) | round_to(1)) stored bytes/row";

[$system, (.[] | if .search then format_search elif .workload == "scan-only" then format_scan else format_main end),
  "\(map(.wrong_count) | add) wrong, \(map(.failed_count) | add) failed"] | join(" | ")
