#include "textflag.h"

// func loadLines(start, end uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ end+8(FP), BX
	JMP  check

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX

check:
	CMPQ AX, BX
	JCS  next
	RET
