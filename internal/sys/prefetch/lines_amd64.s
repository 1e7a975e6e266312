#include "textflag.h"

// func lines(at, n uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ at+0(FP), AX
	MOVQ n+8(FP), CX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	DECQ       CX
	JGT        next
	RET

// func own(at, n uintptr)
TEXT ·own(SB), NOSPLIT, $0-16
	MOVQ at+0(FP), AX
	MOVQ n+8(FP), CX

next:
	BYTE       $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX)
	ADDQ       $64, AX
	DECQ       CX
	JGT        next
	RET
