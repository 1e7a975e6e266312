//go:build !purego

// Each 512-bit register is four blocks. No branch or address depends on a key or on data, only on lengths.

#include "textflag.h"

// reverse turns a block's bytes round.
DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

// steps is the blocks 0 to 4, reversed.
DATA steps<>+16(SB)/8, $1
DATA steps<>+32(SB)/8, $2
DATA steps<>+48(SB)/8, $3
DATA steps<>+64(SB)/8, $4
GLOBL steps<>(SB), RODATA|NOPTR, $80

// modulus is the terms x^127, x^126 and x^121 of POLYVAL's polynomial.
DATA modulus<>+0(SB)/8, $0xc200000000000000
GLOBL modulus<>(SB), RODATA|NOPTR, $8

#define NEXT_KEY(constant, at) \
	AESKEYGENASSIST $constant, X0, X1 \
	PSHUFD          $0xff, X1, X1     \
	VPSLLDQ         $4, X0, X2        \
	PXOR            X2, X0            \
	VPSLLDQ         $8, X0, X2        \
	PXOR            X2, X0            \
	PXOR            X1, X0            \
	MOVOU           X0, at(AX)

// func expand(rounds *[11]block, key *block)
TEXT ·expand(SB), NOSPLIT, $0-16
	MOVQ  rounds+0(FP), AX
	MOVQ  key+8(FP), BX
	MOVOU (BX), X0
	MOVOU X0, (AX)
	NEXT_KEY(0x01, 16)
	NEXT_KEY(0x02, 32)
	NEXT_KEY(0x04, 48)
	NEXT_KEY(0x08, 64)
	NEXT_KEY(0x10, 80)
	NEXT_KEY(0x20, 96)
	NEXT_KEY(0x40, 112)
	NEXT_KEY(0x80, 128)
	NEXT_KEY(0x1b, 144)
	NEXT_KEY(0x36, 160)
	RET

// STREAM encrypts the reversed counters in Z1 into Z0, under the round keys in Z16 to Z26, and steps them on.
#define STREAM \
	VPSHUFB     Z2, Z1, Z0  \
	VPADDD      Z3, Z1, Z1  \
	VPXORD      Z16, Z0, Z0 \
	VAESENC     Z17, Z0, Z0 \
	VAESENC     Z18, Z0, Z0 \
	VAESENC     Z19, Z0, Z0 \
	VAESENC     Z20, Z0, Z0 \
	VAESENC     Z21, Z0, Z0 \
	VAESENC     Z22, Z0, Z0 \
	VAESENC     Z23, Z0, Z0 \
	VAESENC     Z24, Z0, Z0 \
	VAESENC     Z25, Z0, Z0 \
	VAESENCLAST Z26, Z0, Z0

// func count(rounds *[11]block, nonce *[12]byte, first uint32, dst *byte, src []byte)
TEXT ·count(SB), NOSPLIT, $0-56
	MOVQ            rounds+0(FP), AX
	MOVQ            nonce+8(FP), BX
	MOVL            first+16(FP), DX
	MOVQ            dst+24(FP), DI
	MOVQ            src_base+32(FP), SI
	MOVQ            src_len+40(FP), CX
	VBROADCASTI32X4 (AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VBROADCASTI32X4 reverse<>(SB), Z2
	VBROADCASTI32X4 steps<>+64(SB), Z3
	BSWAPL          DX
	VMOVQ           (BX), X1
	VPINSRD         $2, 8(BX), X1, X1
	VPINSRD         $3, DX, X1, X1
	VSHUFI32X4      $0, Z1, Z1, Z1
	VPSHUFB         Z2, Z1, Z1
	VPADDD          steps<>(SB), Z1, Z1

next:
	STREAM
	CMPQ      CX, $64
	JLE       last
	VPXORD    (SI), Z0, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ      $64, SI
	ADDQ      $64, DI
	SUBQ      $64, CX
	JMP       next

last:
	MOVQ       $-1, DX
	BZHIQ      CX, DX, DX
	KMOVQ      DX, K1
	VMOVDQU8.Z (SI), K1, Z4
	VPXORD     Z4, Z0, Z0
	VMOVDQU8   Z0, K1, (DI)
	VZEROUPPER
	RET

// MULTIPLY is POLYVAL's product of each block in sum with the one in by, with the modulus in Z3. It folds the low
// 64 bits into the middle of the product, and then the next 64 into its top.
#define MULTIPLY(by, sum) \
	VPCLMULQDQ $0x00, by, sum, Z4 \
	VPCLMULQDQ $0x01, by, sum, Z5 \
	VPCLMULQDQ $0x10, by, sum, Z6 \
	VPCLMULQDQ $0x11, by, sum, sum \
	VPSHUFD    $0x4e, Z4, Z7     \
	VPTERNLOGD $0x96, Z7, Z6, Z5 \
	VPCLMULQDQ $0x00, Z3, Z4, Z4 \
	VPXORD     Z4, Z5, Z5        \
	VPSHUFD    $0x4e, Z5, Z7     \
	VPCLMULQDQ $0x00, Z3, Z5, Z5 \
	VPTERNLOGD $0x96, Z7, Z5, sum

// func raise(powers *[5]block)
TEXT ·raise(SB), NOSPLIT, $0-8
	MOVQ         powers+0(FP), AX
	VPBROADCASTQ modulus<>(SB), Z3
	VMOVDQU      48(AX), X0
	VMOVDQU      48(AX), X1
	MULTIPLY(Z1, Z0)
	VMOVDQU      X0, 32(AX)
	MULTIPLY(Z1, Z0)
	VMOVDQU      X0, 16(AX)
	MULTIPLY(Z1, Z0)
	VMOVDQU      X0, (AX)
	VMOVDQU      X0, X1
	MULTIPLY(Z1, Z0)
	VMOVDQU      X0, 64(AX)
	VZEROUPPER
	RET

// ABSORB takes CX bytes at SI into Z0, whose four blocks have yet to be multiplied by the four powers. That is Horner's
// rule: Z0 is multiplied by the nth power, and the next n blocks are added to its last n. At the end n may be under 4.
// Those are moved up once loaded: a masked load from before SI would wait for a line that nobody has asked for.
#define ABSORB(next, last, done) \
next:                                \
	CMPQ            CX, $64          \
	JLT             last             \
	MULTIPLY(Z1, Z0)                 \
	VMOVDQU64       (SI), Z8         \
	VPSHUFB         Z2, Z8, Z8       \
	VPXORD          Z8, Z0, Z0       \
	ADDQ            $64, SI          \
	SUBQ            $64, CX          \
	JMP             next             \
last:                                \
	TESTQ           CX, CX           \
	JEQ             done             \
	MOVQ            $64, BX          \
	SUBQ            CX, BX           \
	ANDQ            $48, BX          \
	VBROADCASTI32X4 (AX)(BX*1), Z9   \
	MULTIPLY(Z9, Z0)                 \
	MOVQ            $-1, DX          \
	BZHIQ           CX, DX, DX       \
	KMOVQ           DX, K1           \
	VMOVDQU8.Z      (SI), K1, Z8     \
	SHRQ            $3, BX           \
	MOVQ            $-1, DX          \
	SHLXQ           BX, DX, DX       \
	KMOVQ           DX, K1           \
	VPEXPANDQ.Z     Z8, K1, Z8       \
	VPSHUFB         Z2, Z8, Z8       \
	VPXORD          Z8, Z0, Z0       \
done:

// func hash(powers *[5]block, sum *block, extra, encrypted []byte)
TEXT ·hash(SB), NOSPLIT, $0-64
	MOVQ            powers+0(FP), AX
	VPXORD          Z0, Z0, Z0
	VBROADCASTI32X4 (AX), Z1
	VBROADCASTI32X4 reverse<>(SB), Z2
	VPBROADCASTQ    modulus<>(SB), Z3
	MOVQ            extra_base+16(FP), SI
	MOVQ            extra_len+24(FP), CX
	MOVQ            CX, R8
	ABSORB(nextExtra, lastExtra, doneExtra)
	MOVQ            encrypted_base+40(FP), SI
	MOVQ            encrypted_len+48(FP), CX
	VMOVQ           CX, X10
	VBROADCASTI32X4 64(AX), Z11

	// Eight blocks at a time, so that two products overlap.
eight:
	CMPQ       CX, $128
	JLT        next
	VMOVDQU64  (SI), Z8
	VMOVDQU64  64(SI), Z9
	VPSHUFB    Z2, Z8, Z8
	VPSHUFB    Z2, Z9, Z9
	MULTIPLY(Z1, Z8)
	MULTIPLY(Z11, Z0)
	VPTERNLOGD $0x96, Z9, Z8, Z0
	ADDQ       $128, SI
	SUBQ       $128, CX
	JMP        eight

	ABSORB(next, last, done)

	VMOVDQU64     (AX), Z1
	MULTIPLY(Z1, Z0)
	VEXTRACTI64X4 $1, Z0, Y4
	VPXOR         Y4, Y0, Y0
	VEXTRACTI128  $1, Y0, X4
	VPXOR         X4, X0, X0

	// The last block is the two lengths, in bits.
	VPINSRQ $1, R8, X10, X10
	VPSLLQ  $3, X10, X10
	VPXOR   X10, X0, X0
	VMOVDQU 48(AX), X1
	MULTIPLY(Z1, Z0)
	VPSHUFB X2, X0, X0
	MOVQ    sum+8(FP), DI
	VMOVDQU X0, (DI)
	VZEROUPPER
	RET
