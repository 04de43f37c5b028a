# Turns one report of faults.json into the summary of the script compare.
def round_to($digits): pow(10; $digits) as $scale | . * $scale | round / $scale;

# Counts the slow single-row reads that were scheduled in [$first_second, $end_second).
def count_slow_reads($first_second; $end_second):
  [.timeline | (.get, .get_latest, .get_status)[$first_second:$end_second][].slow_count] | add;

# The median over the seconds before the first fault, which no recovery can affect.
def get_median_before_faults($operation; $field):
  [.timeline[$operation][:.faults[0].at_seconds // .duration_seconds | floor][][$field]] | sort | .[length / 2 | floor] | round_to(2);

# A phase starts with the run, and with the start and the end of each fault that ran.
def list_phase_starts:
  [0, (select(.faults | length > 0) | $workload[0].faults[] | .at_seconds, .at_seconds + (.duration_seconds // 0))] | unique;

def format_fault: "\(.action): longest read \(.read_unavailable_ms | round) ms, write \(.write_unavailable_ms | round) ms, log \(.unflushed_log_mib | round) MiB";

"\($system): \(.wrong_count) wrong, \(.failed_count) failed, \(.false_failover_count) false failovers",
(.faults[]? | "  " + format_fault),
"  slow reads of \(.read_count), by first second: " +
  (list_phase_starts as $starts | [($starts | keys[]) as $index | "\($starts[$index]): \(count_slow_reads($starts[$index]; $starts[$index + 1]))"] | join(", ")),
"  p50/p99 before any fault, ms: " + ([("get", "append", "scan") as $operation |
  "\($operation) \(get_median_before_faults($operation; "p50_ms"))/\(get_median_before_faults($operation; "p99_ms"))"] | join(", ")),
"  all reads, ms: \(.reads.all | tojson)",
"  cores: servers \(.server_cpu_seconds / .duration_seconds | round_to(2))\(.faults[:1] | map(" (\(.prior_server_cpu_seconds / .at_seconds | round_to(2)) before any fault)") | join("")), clients \(.client_cpu_seconds / .duration_seconds | round_to(2)), stolen \(.stolen_cpu_seconds / .duration_seconds | round_to(2))" +
  "; peak \(.server_peak_rss_mib | round) MiB; send lag p99 \(.generator_lag_p99_ms) ms"
