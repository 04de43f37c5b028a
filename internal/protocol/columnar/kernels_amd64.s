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

// REPEAT defines a vector of four equal elements.
#define REPEAT(name, value) \
	DATA name+0(SB)/8, value; DATA name+8(SB)/8, value; DATA name+16(SB)/8, value; DATA name+24(SB)/8, value; \
	GLOBL name(SB), RODATA|NOPTR, $32

REPEAT(maxShortDecimal<>, $99999999)
REPEAT(tenThousand<>, $10000)
REPEAT(hundred<>, $0x0000006400000064)
REPEAT(ten<>, $0x000a000a000a000a)

// These are 2⁴⁵ / 10,000, 2¹⁹ / 100 and 2¹⁶ / 10, rounded up.
REPEAT(inverseTenThousand<>, $3518437209)
REPEAT(inverseHundred<>, $0x0000147b0000147b)
REPEAT(inverseTen<>, $0x199a199a199a199a)

REPEAT(zeroDigits<>, $0x3030303030303030)
REPEAT(minusSign<>, $0x2d)
REPEAT(decimalPoint<>, $0x2e)
REPEAT(maxIntegerBits<>, $56)

// reversedBytes is the shuffle that reverses the bytes of each element.
DATA reversedBytes<>+0(SB)/8, $0x0001020304050607
DATA reversedBytes<>+8(SB)/8, $0x08090a0b0c0d0e0f
DATA reversedBytes<>+16(SB)/8, $0x0001020304050607
DATA reversedBytes<>+24(SB)/8, $0x08090a0b0c0d0e0f
GLOBL reversedBytes<>(SB), RODATA|NOPTR, $32

// COUNT_LOW_BITS replaces each element of y, whose bytes are 0 or 255, by the number of its trailing ones.
#define COUNT_LOW_BITS(y) VPSUBQ Y14, y, Y5; VPANDN y, Y5, y; VPAND Y12, y, y; VPSADBW Y13, y, y

// func decimalKernel(output []shortCell, stride int, numbers []int64, plan *decimalPlan) (isShort bool)
TEXT ·decimalKernel(SB), NOSPLIT, $0-65
	MOVQ         output_base+0(FP), DI
	MOVQ         stride+24(FP), DX
	SHLQ         $4, DX
	MOVQ         numbers_base+32(FP), SI
	MOVQ         numbers_len+40(FP), CX
	MOVQ         plan+56(FP), BX
	VPBROADCASTQ 24(BX), Y7               // integerBits
	VPBROADCASTQ 0(BX), Y8                // optionalLeading
	VPBROADCASTQ 8(BX), Y9                // optionalTrailing
	MOVQ         $8, AX
	BROADCAST(AX, X11, Y11)
	VPBROADCASTB X11, Y12
	VPXOR        Y13, Y13, Y13
	VPCMPEQQ     Y14, Y14, Y14
	VPXOR        Y10, Y10, Y10            // Its sign bits mark values that are too long.

numbers:
	// Y0 is the magnitude, and Y1 the mask of negative numbers.
	VMOVDQU  (SI), Y0
	VPCMPGTQ Y0, Y13, Y1
	VPXOR    Y1, Y0, Y0
	VPSUBQ   Y1, Y0, Y0
	VMOVDQU  maxShortDecimal<>(SB), Y2
	VPSUBQ   Y0, Y2, Y2
	VPOR     Y0, Y10, Y10
	VPOR     Y2, Y10, Y10

	// Y0 is the result of spreadDigits.
	VPMULUDQ inverseTenThousand<>(SB), Y0, Y2
	VPSRLQ   $45, Y2, Y2
	VPMULUDQ tenThousand<>(SB), Y2, Y3
	VPSUBQ   Y3, Y0, Y0
	VPSLLQ   $32, Y0, Y0
	VPOR     Y2, Y0, Y0
	VPMULHUW inverseHundred<>(SB), Y0, Y2
	VPSRLW   $3, Y2, Y2
	VPMULLW  hundred<>(SB), Y2, Y3
	VPSUBW   Y3, Y0, Y0
	VPSLLD   $16, Y0, Y0
	VPOR     Y2, Y0, Y0
	VPMULHUW inverseTen<>(SB), Y0, Y2
	VPMULLW  ten<>(SB), Y2, Y3
	VPSUBW   Y3, Y0, Y0
	VPSLLW   $8, Y0, Y0
	VPOR     Y2, Y0, Y0

	// Y2 and Y3 are the bits of the omitted leading and trailing zeros.
	VPCMPEQB Y13, Y0, Y2
	VPSHUFB  reversedBytes<>(SB), Y2, Y3
	VPAND    Y8, Y2, Y2
	VPAND    Y9, Y3, Y3
	COUNT_LOW_BITS(Y2)
	COUNT_LOW_BITS(Y3)

	// Y4 is the text before the point, and Y2 its bits.
	VPOR         zeroDigits<>(SB), Y0, Y0
	VPBROADCASTQ 16(BX), Y4               // integerMask
	VPAND        Y4, Y0, Y4
	VPSRLVQ      Y2, Y4, Y4
	VPSUBQ       Y2, Y7, Y2
	VPAND        Y11, Y1, Y5
	VPADDQ       Y5, Y2, Y2
	VPSLLVQ      Y5, Y4, Y4
	VPAND        minusSign<>(SB), Y1, Y1
	VPOR         Y1, Y4, Y4

	// Y0 is the rest of the text, and Y3 its bits.
	VPSRLVQ      Y7, Y0, Y0
	VPSLLQ       $8, Y0, Y0
	VPOR         decimalPoint<>(SB), Y0, Y0
	VPBROADCASTQ 32(BX), Y5                 // fractionBits
	VPSUBQ       Y3, Y5, Y3
	VPMINUD      Y11, Y3, Y5
	VPADDQ       Y5, Y3, Y3

	// Y4 and Y6 are the two words of each cell. Its header is half of the text's bits.
	VPADDQ  Y2, Y3, Y3
	VPSRLQ  $1, Y3, Y3
	VPSLLQ  $8, Y4, Y4
	VPOR    Y3, Y4, Y4
	VMOVDQU maxIntegerBits<>(SB), Y5
	VPSUBQ  Y2, Y5, Y5
	VPOR    Y5, Y10, Y10
	VPSRLVQ Y5, Y0, Y6
	VPADDQ  Y11, Y2, Y2
	VPSLLVQ Y2, Y0, Y0
	VPOR    Y0, Y4, Y4

	VPUNPCKLQDQ  Y6, Y4, Y0
	VPUNPCKHQDQ  Y6, Y4, Y1
	VMOVDQU      X0, (DI)
	VMOVDQU      X1, (DI)(DX*1)
	LEAQ         (DI)(DX*2), DI
	VEXTRACTI128 $1, Y0, (DI)
	VEXTRACTI128 $1, Y1, (DI)(DX*1)
	LEAQ         (DI)(DX*2), DI
	ADDQ         $32, SI
	SUBQ         $4, CX
	CMPQ         CX, $4
	JGE          numbers
	TESTQ        CX, CX
	JZ           done

	// The last four numbers overlap the previous ones.
	SUBQ  $4, CX
	LEAQ  (SI)(CX*8), SI
	IMULQ DX, CX
	ADDQ  CX, DI
	MOVQ  $4, CX
	JMP   numbers

done:
	VMOVMSKPD Y10, AX
	TESTL     AX, AX
	SETEQ     isShort+64(FP)
	VZEROUPPER
	RET
