#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 56
#define SYS_exit 60
#define CLONE_VM 0x100
#define SIGCHLD 17

// func cloneProcess(calls *systemCall) int
TEXT ·cloneProcess(SB), NOSPLIT, $0-16
	MOVQ  calls+0(FP), R12
	MOVQ  $(CLONE_VM|SIGCHLD), DI
	XORQ  SI, SI
	MOVQ  $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ   child
	MOVQ  AX, ret+8(FP)
	RET

child:
	MOVQ  systemCall_number(R12), AX
	MOVQ  systemCall_first(R12), DI
	MOVQ  systemCall_second(R12), SI
	MOVQ  systemCall_third(R12), DX
	SYSCALL
	ADDQ  $systemCall__size, R12
	TESTQ AX, AX
	JGE   child
	NEGQ  AX
	MOVQ  AX, DI
	MOVQ  $SYS_exit, AX
	SYSCALL
	UNDEF
