# Turns the reports of one system into the summary line of the script compare.
def round_to($digits): pow(10; $digits) as $scale | . * $scale | round / $scale;

def format_trial:
  (.server_cpu_seconds / $search_seconds) as $core_count |
  "\(.achieved_rate | round) ops/s on \($core_count | round_to(2)) cores = \(.achieved_rate / $core_count | round)/core, read p99 \(.read_p99_ms | round_to(2)) ms";

def format_fault:
  "\(.action): longest read \(.read_unavailable_ms | round) ms, write \(.write_unavailable_ms | round) ms, log \(.unflushed_log_mib | round) MiB";

def format_aged:
  "equal load: \(.search[0] | format_trial)",
  "highest load: \(.search | map(select(.held)) | max_by(.achieved_rate) | if . then format_trial else "none held" end)",
  (.faults[] | format_fault),
  "\(.slow_read_count) slow reads";

# The newest of a meter's 31 rows is still in memory, so the files hold 30.
def format_scan:
  "scan: \(.operations.scan.row_count / .server_cpu_seconds | round) rows/core-second, \(.storage.stored_bytes / (.preload.row_count * 30 / 31) | round_to(1)) stored bytes/row";

[$system, (.[] | if .search then format_aged else format_scan end),
  "\(map(.wrong_count) | add) wrong, \(map(.failed_count) | add) failed"] | join(" | ")
