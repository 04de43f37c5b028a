# The speed of columnar blocks

**Decision.** A row with column tombstones keeps its cells in the columns. Headers store lengths in place of varints. A block ends with a series. On amd64, four AVX2 kernels unpack, pack, sum and find extremes.
