#include "textflag.h"
#include "go_asm.h"

// func fetch(spans *span, n uintptr)
TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVQ spans+0(FP), SI
	MOVQ n+8(FP), DX

next:
	MOVQ  (SI), BX
	MOVQ  BX, AX
	MOVQ  BX, CX
	ANDQ  $-const_lineSize, AX
	ANDQ  $const_mostLines, CX
	TESTQ $const_toWrite, BX
	JNE   write

read:
	PREFETCHT0 (AX)
	ADDQ       $const_lineSize, AX
	DECQ       CX
	JGT        read
	JMP        done

write:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX)
	ADDQ $const_lineSize, AX
	DECQ CX
	JGT  write

done:
	ADDQ $8, SI
	DECQ DX
	JGT  next
	RET
