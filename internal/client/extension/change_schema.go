package extension

// DescribeForRange is DescribeLastKnown with a schema that is no older than that of any
// region of a key range. The table must have a change retention.
var DescribeForRange = functions.DescribeForRange
