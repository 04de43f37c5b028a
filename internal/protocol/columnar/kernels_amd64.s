#include "textflag.h"

#define BROADCAST(source, x, y) VMOVQ source, x; VPBROADCASTQ x, y

// SET_LANES sets the four elements of y, whose low half is x.
#define SET_LANES(a, b, c, d, x, y) \
	VMOVQ a, x; VPINSRQ $1, b, x, x; VMOVQ c, X14; VPINSRQ $1, d, X14, X14; VINSERTI128 $1, X14, y, y

// PLAN_FIELDS takes the bit offset of four fields in AX, and passes them. Each pair is loaded from the byte
// offset low or high. shuffle then moves the 8 bytes of each field to its element, and shift to bit 0.
#define PLAN_FIELDS(low, high, shuffle, xshift, shift) \
	MOVQ AX, low; LEAQ (AX)(BX*2), high; LEAQ (AX)(BX*4), AX; \
	MOVQ low, R12; MOVQ high, R13; SHRQ $3, low; SHRQ $3, high; ANDQ $7, R12; ANDQ $7, R13; \
	LEAQ (R12)(BX*1), CX; LEAQ (R13)(BX*1), DX; SET_LANES(R12, CX, R13, DX, xshift, shift); \
	VPSRLQ $3, shift, shuffle; VPSHUFB firstBytes<>(SB), shuffle, shuffle; VPADDB Y10, shuffle, shuffle; VPAND Y11, shift, shift

// UNPACK_FIELDS stores four elements. Y4 has the mask of a field, Y5 the base, and Y6 the products with the slope.
#define UNPACK_FIELDS(low, high, shuffle, shift, offset) \
	VMOVDQU (SI)(low*1), X8; VINSERTI128 $1, (SI)(high*1), Y8, Y8; \
	VPSHUFB shuffle, Y8, Y8; VPSRLVQ shift, Y8, Y8; VPAND Y4, Y8, Y8; \
	VPSRLQ $8, Y6, Y9; VPADDQ Y7, Y6, Y6; VPADDQ Y5, Y9, Y9; VPADDQ Y9, Y8, Y8; VMOVDQU Y8, offset(DI)

// firstBytes is the shuffle that repeats the first byte of each element.
DATA firstBytes<>+0(SB)/8, $0
DATA firstBytes<>+8(SB)/8, $0x0808080808080808
DATA firstBytes<>+16(SB)/8, $0
DATA firstBytes<>+24(SB)/8, $0x0808080808080808
GLOBL firstBytes<>(SB), RODATA|NOPTR, $32

// func unpackKernel(output []int64, packed *byte, bit, width, base uint64, first, step int64)
TEXT ·unpackKernel(SB), NOSPLIT, $0-72
	MOVQ $0x0706050403020100, AX
	BROADCAST(AX, X10, Y10)
	MOVQ $7, AX
	BROADCAST(AX, X11, Y11)
	MOVQ bit+32(FP), AX
	MOVQ width+40(FP), BX
	PLAN_FIELDS(R8, R9, Y0, X1, Y1)
	PLAN_FIELDS(R10, R11, Y2, X3, Y3)

	VPCMPEQQ Y8, Y8, Y8
	VMOVQ    BX, X9
	VPSLLQ   X9, Y8, Y4
	VPXOR    Y8, Y4, Y4

	// AVX2 has no signed shift of 64 bits. So 2⁶³ is added to the products, and 2⁵⁵ taken from the base.
	MOVQ base+48(FP), AX
	MOVQ $-0x80000000000000, CX
	ADDQ CX, AX
	BROADCAST(AX, X5, Y5)
	MOVQ first+56(FP), AX
	BTCQ $63, AX
	MOVQ step+64(FP), R13
	LEAQ (AX)(R13*1), CX
	LEAQ (AX)(R13*2), DX
	LEAQ (CX)(R13*2), R12
	SET_LANES(AX, CX, DX, R12, X6, Y6)
	SHLQ $2, R13
	BROADCAST(R13, X7, Y7)

	MOVQ output_base+0(FP), DI
	MOVQ output_len+8(FP), CX
	MOVQ packed+24(FP), SI

group:
	UNPACK_FIELDS(R8, R9, Y0, Y1, 0)
	UNPACK_FIELDS(R10, R11, Y2, Y3, 32)
	ADDQ BX, SI
	ADDQ $64, DI
	SUBQ $8, CX
	JG   group
	VZEROUPPER
	RET

// STORE_WORDS stores the bytes of y that the shuffle in Y1 selects: DX bytes of each half.
#define STORE_WORDS(x, y) \
	VPSHUFB Y1, y, y; VMOVDQU x, (DI); VEXTRACTI128 $1, y, (DI)(DX*1); LEAQ (DI)(DX*2), DI

// func packKernel(output *byte, values []int64, base int64, width uint64, shuffle *[16]byte)
TEXT ·packKernel(SB), NOSPLIT, $0-56
	MOVQ           output+0(FP), DI
	MOVQ           values_base+8(FP), SI
	MOVQ           values_len+16(FP), CX
	VPBROADCASTQ   base+32(FP), Y0
	MOVQ           width+40(FP), DX
	MOVQ           shuffle+48(FP), AX
	VBROADCASTI128 (AX), Y1
	VMOVQ          DX, X2
	CMPQ           DX, $32
	JA             wide
	SHRQ           $1, DX

pairs:
	// Two fields make a word of whole bytes.
	VMOVDQU     (SI), Y3
	VMOVDQU     32(SI), Y4
	VPSUBQ      Y0, Y3, Y3
	VPSUBQ      Y0, Y4, Y4
	VPUNPCKHQDQ Y4, Y3, Y5
	VPUNPCKLQDQ Y4, Y3, Y3
	VPSLLQ      X2, Y5, Y5
	VPOR        Y5, Y3, Y3
	VPERMQ      $0xd8, Y3, Y3
	STORE_WORDS(X3, Y3)
	ADDQ        $64, SI
	SUBQ        $8, CX
	JG          pairs
	VZEROUPPER
	RET

wide:
	SHRQ $2, DX

words:
	VMOVDQU (SI), Y3
	VPSUBQ  Y0, Y3, Y3
	STORE_WORDS(X3, Y3)
	ADDQ    $32, SI
	SUBQ    $4, CX
	JG      words
	VZEROUPPER
	RET

// REDUCE combines the four elements of y, whose low half is x, into the lowest.
#define REDUCE(operation, x, y) \
	VEXTRACTI128 $1, y, X14; operation X14, x, x; VPSHUFD $0x4e, x, X14; operation X14, x, x

// AVX2 has no minimum of 64-bit integers, but positive doubles are ordered as their bits are. With
// 2⁶¹ added, a value is such a double if its two highest bits are clear.
//
// func findExtremesKernel(values []int64) (lowest, highest int64, isExact bool)
TEXT ·findExtremesKernel(SB), NOSPLIT, $0-41
	MOVQ    values_base+0(FP), SI
	MOVQ    values_len+8(FP), CX
	MOVQ    $0x2000000000000000, DX
	BROADCAST(DX, X0, Y0)

	// The last 8 values come first, and may overlap the last whole group.
	VPADDQ  -64(SI)(CX*8), Y0, Y1
	VPADDQ  -32(SI)(CX*8), Y0, Y2
	VMOVDQA Y1, Y3
	VMOVDQA Y2, Y4
	VPOR    Y1, Y2, Y5
	ANDQ    $-8, CX

group:
	VPADDQ (SI), Y0, Y6
	VPADDQ 32(SI), Y0, Y7
	VMINPD Y6, Y1, Y1
	VMINPD Y7, Y2, Y2
	VMAXPD Y6, Y3, Y3
	VMAXPD Y7, Y4, Y4
	VPOR   Y7, Y6, Y6
	VPOR   Y6, Y5, Y5
	ADDQ   $64, SI
	SUBQ   $8, CX
	JG     group

	VMINPD Y2, Y1, Y1
	VMAXPD Y4, Y3, Y3
	REDUCE(VMINPD, X1, Y1)
	REDUCE(VMAXPD, X3, Y3)
	REDUCE(VPOR, X5, Y5)
	VPSUBQ X0, X1, X1
	VPSUBQ X0, X3, X3
	VMOVQ  X1, lowest+24(FP)
	VMOVQ  X3, highest+32(FP)
	VMOVQ  X5, AX
	SHRQ   $62, AX
	SETEQ  isExact+40(FP)
	VZEROUPPER
	RET

// func sumKernel(values []int64) (sum, union int64)
TEXT ·sumKernel(SB), NOSPLIT, $0-40
	MOVQ  values_base+0(FP), SI
	MOVQ  values_len+8(FP), CX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

group:
	VMOVDQU (SI), Y2
	VPADDQ  32(SI), Y2, Y3
	VPOR    32(SI), Y2, Y2
	VPADDQ  Y3, Y0, Y0
	VPOR    Y2, Y1, Y1
	ADDQ    $64, SI
	SUBQ    $8, CX
	JG      group

	REDUCE(VPADDQ, X0, Y0)
	REDUCE(VPOR, X1, Y1)
	VMOVQ X0, sum+24(FP)
	VMOVQ X1, union+32(FP)
	VZEROUPPER
	RET
