# Sourced by the scripts of this directory, from the root of a checkout.
. "$(dirname "$0")/../common.sh"
. "$(dirname "$0")/../operations/cluster.sh"
export XDG_STATE_HOME=$SCRATCH_DIRECTORY/state
get_milliseconds() { date +%s%3N; }
# create_table_on TABLE SERVER ROW_COUNT leaves the rows in sorted files, in a region that SERVER has just opened.
create_table_on() {
  require_success regiondb table create "$1" --family m
  import_rows "$1" row "$3" 1000 || exit_inconclusive "the import failed"
  require_success regiondb region flush "$1"
  regiondb region move "$1" --key row --to s3 >/dev/null 2>&1
  require_success regiondb region move "$1" --key row --to "$2"
}
evict_page_cache() { local path; for path in "$SCRATCH_DIRECTORY"/s?/files/*.v1; do dd if="$path" iflag=nocache count=0 status=none; done; }
# delay_reads SERVER DELAY delays each blocking read of the server's sorted files, and fails each non-blocking one.
delay_reads() {
  strace -f -qq -o "$SCRATCH_DIRECTORY/$1.trace" -e trace=pread64,preadv2 -e inject=pread64:delay_enter="$2" -e inject=preadv2:error=EAGAIN \
    $(printf -- '-P %s ' "$SCRATCH_DIRECTORY/$1"/files/*.v1) -p "${PROCESS_IDS[$1]}" 2>/dev/null &
  disown
}
