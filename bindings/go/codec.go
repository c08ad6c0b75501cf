package vsrlog

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// viewBytes returns the memory of items, whose type has the layout of the C interface.
func viewBytes[T any](items []T) []byte {
	var item T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*int(unsafe.Sizeof(item)))
}

func decodeItems[T any](_ *completion, data []byte) []T {
	var item T
	items := make([]T, len(data)/int(unsafe.Sizeof(item)))
	copy(viewBytes(items), data)
	return items
}

// decodeItem returns the item at the start of data, which need not be aligned.
func decodeItem[T any](_ *completion, data []byte) (item T) {
	copy(viewBytes(unsafe.Slice(&item, 1)), data)
	return item
}

func decodeNothing(*completion, []byte) struct{} {
	return struct{}{}
}

func decodePosition(header *completion, _ []byte) Position {
	return header.Position
}

func encodeRecords(records [][]byte) []byte {
	size := 4 * len(records)
	for _, record := range records {
		size += len(record)
	}
	items := make([]byte, 0, size)
	for _, record := range records {
		if len(record) > math.MaxUint32 {
			// The library refuses a size without a body.
			return binary.LittleEndian.AppendUint32(items, math.MaxUint32)
		}
		items = append(binary.LittleEndian.AppendUint32(items, uint32(len(record))), record...)
	}
	return items
}

func decodeRecords(_ *completion, data []byte) (records []Record) {
	for data = decodeItems[byte](nil, data); len(data) > 0; {
		header := decodeItem[recordHeader](nil, data)
		data = data[unsafe.Sizeof(header):]
		records = append(records, Record{header.Position, header.TimestampNs, data[:header.SizeBytes:header.SizeBytes]})
		data = data[header.SizeBytes:]
	}
	return records
}
