#include "textflag.h"

// ADD_WORDS adds Z2's 64-bit words to Z0, where they may overflow, and their high halves to Z1.
#define ADD_WORDS \
	VPADDQ Z2, Z0, Z0  \
	VPSRLQ $32, Z2, Z2 \
	VPADDQ Z2, Z1, Z1

// func sum512(b []byte) uint64
TEXT ·sum512(SB), NOSPLIT, $0-32
	MOVQ   b_base+0(FP), SI
	MOVQ   b_len+8(FP), CX
	VPXORD Z0, Z0, Z0
	VPXORD Z1, Z1, Z1

next:
	CMPQ      CX, $64
	JLE       last
	VMOVDQU64 (SI), Z2
	ADD_WORDS
	ADDQ      $64, SI
	SUBQ      $64, CX
	JMP       next

last:
	MOVQ       $-1, DX
	BZHIQ      CX, DX, DX
	KMOVQ      DX, K1
	VMOVDQU8.Z (SI), K1, Z2
	ADD_WORDS

	// Taking the high halves out of Z0 leaves the sums of the low ones.
	VPSLLQ        $32, Z1, Z2
	VPSUBQ        Z2, Z0, Z0
	VPADDQ        Z1, Z0, Z0
	VEXTRACTI64X4 $1, Z0, Y1
	VPADDQ        Y1, Y0, Y0
	VEXTRACTI128  $1, Y0, X1
	VPADDQ        X1, X0, X0
	VMOVQ         X0, AX
	VPEXTRQ       $1, X0, BX
	ADDQ          BX, AX
	MOVQ          AX, ret+24(FP)
	VZEROUPPER
	RET

// func sum256(b []byte) uint64
TEXT ·sum256(SB), NOSPLIT, $0-32
	MOVQ  b_base+0(FP), SI
	MOVQ  b_len+8(FP), CX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

next:
	VMOVDQU (SI), Y2
	VPADDQ  Y2, Y0, Y0
	VPSRLQ  $32, Y2, Y2
	VPADDQ  Y2, Y1, Y1
	ADDQ    $32, SI
	SUBQ    $32, CX
	JGT     next

	VPSLLQ       $32, Y1, Y2
	VPSUBQ       Y2, Y0, Y0
	VPADDQ       Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDQ       X1, X0, X0
	VMOVQ        X0, AX
	VPEXTRQ      $1, X0, BX
	ADDQ         BX, AX
	MOVQ         AX, ret+24(FP)
	VZEROUPPER
	RET
