package seglog

// Both estimates take the entries of one segment or shelf to be alike in size, so that they need no reading.

// BytesFrom estimates what the entries from index on take on the disk.
func (l *Log) BytesFrom(index uint64) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := max(l.segmentAt(index), 0); i < len(l.segments); i++ {
		s, end := l.segments[i], l.indexAfter(i)
		if from := max(index, s.first+s.skipped); from < end {
			bytes += int64(float64(s.totalBytes()) * float64(end-from) / float64(end-s.first-s.skipped))
		}
	}
	return bytes
}

// IndexPast estimates the index to give DropBefore, so that it frees some bytes. A packed segment can only be dropped whole.
func (l *Log) IndexPast(bytes int64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, s := range l.segments {
		size, first := s.totalBytes(), s.first+s.skipped
		switch {
		case bytes < size && !s.isShelf() && s.form != formRecords:
			return l.indexAfter(i)
		case bytes < size:
			return first + uint64(float64(l.indexAfter(i)-first)*float64(bytes)/float64(size))
		}
		bytes -= size
	}
	return l.last + 1
}

// indexAfter returns the index that follows the last entry of segment i.
func (l *Log) indexAfter(i int) uint64 {
	if i+1 < len(l.segments) {
		return l.segments[i+1].first
	}
	return l.last + 1
}
