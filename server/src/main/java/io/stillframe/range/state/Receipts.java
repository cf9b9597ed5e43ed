package io.stillframe.range.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One session's receipts in order of sequence. They nearly always arrive last and leave first, which costs little. */
final class Receipts {
    private final ArrayList<Receipt> receipts = new ArrayList<>(2);

    /** How many at the front have been dropped. They are removed in bulk. */
    private int dropped;

    private long largeReplyBytes;
    private long heapBytes;

    long largeReplyBytes() {
        return largeReplyBytes;
    }

    long heapBytes() {
        return heapBytes;
    }

    @Nullable
    Receipt find(long sequence) {
        int index = firstAtOrAfter(sequence);
        return index < receipts.size() && receipts.get(index).sequence() == sequence ? receipts.get(index) : null;
    }

    void add(Receipt receipt) {
        if (find(receipt.sequence()) == null) {
            receipts.add(firstAtOrAfter(receipt.sequence()), receipt);
            count(receipt, 1);
        }
    }

    void dropBelow(long sequence) {
        while (dropped < receipts.size() && receipts.get(dropped).sequence() < sequence) {
            count(receipts.get(dropped++), -1);
        }
        if (dropped > receipts.size() / 2) {
            int left = receipts.size() - dropped;
            for (int i = 0; i < left; i++) {
                receipts.set(i, receipts.get(dropped + i));
            }
            while (receipts.size() > left) {
                receipts.removeLast();
            }
            dropped = 0;
        }
    }

    List<Receipt> all() {
        return receipts.subList(dropped, receipts.size());
    }

    private void count(Receipt receipt, int sign) {
        largeReplyBytes += sign * receipt.largeReplyBytes();
        heapBytes += sign * receipt.heapBytes();
    }

    private int firstAtOrAfter(long sequence) {
        int low = dropped;
        int high = receipts.size();
        if (low == high || receipts.getLast().sequence() < sequence) {
            return high;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (receipts.get(middle).sequence() < sequence) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
