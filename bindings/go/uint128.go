package vsrlog

import (
	"encoding/binary"
	"fmt"
	"math/big"
)

// NewUint128 widens value.
func NewUint128(value uint64) Uint128 {
	return Uint128{Low: value}
}

// Uint128FromBytes converts big-endian bytes, such as those of a UUID or a ULID.
func Uint128FromBytes(bytes [16]byte) Uint128 {
	return Uint128{High: binary.BigEndian.Uint64(bytes[:8]), Low: binary.BigEndian.Uint64(bytes[8:])}
}

// ParseUint128 parses a decimal number.
func ParseUint128(text string) (Uint128, error) {
	number, isValid := new(big.Int).SetString(text, 10)
	if !isValid || number.Sign() < 0 || number.BitLen() > 128 {
		message := fmt.Sprintf("%q is not a decimal number from 0 to 2^128 - 1", text)
		return Uint128{}, &Error{Kind: ErrorKindInvalidRequest, Execution: ExecutionNotExecuted, message: message}
	}
	return Uint128FromBytes([16]byte(number.FillBytes(make([]byte, 16)))), nil
}

// Bytes returns the big-endian bytes.
func (value Uint128) Bytes() (bytes [16]byte) {
	binary.BigEndian.PutUint64(bytes[:8], value.High)
	binary.BigEndian.PutUint64(bytes[8:], value.Low)
	return bytes
}

// BigInt returns the same number.
func (value Uint128) BigInt() *big.Int {
	bytes := value.Bytes()
	return new(big.Int).SetBytes(bytes[:])
}

// IsZero reports whether the number is zero.
func (value Uint128) IsZero() bool {
	return value == Uint128{}
}

// String returns the decimal form.
func (value Uint128) String() string {
	return value.BigInt().String()
}

// MarshalText returns the decimal form, so that JSON has a string, which no parser rounds.
func (value Uint128) MarshalText() ([]byte, error) {
	return []byte(value.String()), nil
}

// UnmarshalText parses the decimal form.
func (value *Uint128) UnmarshalText(text []byte) (err error) {
	*value, err = ParseUint128(string(text))
	return err
}
