package io.stillframe.storage;

import java.util.Arrays;

/** An immutable sorted map of bytes, where null is the empty one. Keeping a root is taking a snapshot. */
record Treap(byte[] row, byte[] value, long priority, Treap left, Treap right) {
    static Treap put(Treap root, byte[] row, byte[] value, long priority) {
        Treap leaf = new Treap(row, value, priority, null, null);
        return join(join(before(root, row), leaf), from(root, successor(row)));
    }

    static Treap remove(Treap root, byte[] start, byte[] end) {
        return join(before(root, start), from(root, end));
    }

    static byte[] successor(byte[] row) {
        return Arrays.copyOf(row, row.length + 1);
    }

    static Treap atOrAfter(Treap root, byte[] row) {
        Treap best = null;
        for (Treap node = root; node != null; ) {
            boolean qualifies = !node.isBefore(row);
            best = qualifies ? node : best;
            node = qualifies ? node.left : node.right;
        }
        return best;
    }

    boolean isBefore(byte[] other) {
        return Arrays.compareUnsigned(row, other) < 0;
    }

    private static Treap before(Treap root, byte[] row) {
        if (root == null) {
            return null;
        }
        return root.isBefore(row) ? root.with(root.left, before(root.right, row)) : before(root.left, row);
    }

    private static Treap from(Treap root, byte[] row) {
        if (root == null) {
            return null;
        }
        return root.isBefore(row) ? from(root.right, row) : root.with(from(root.left, row), root.right);
    }

    private static Treap join(Treap low, Treap high) {
        if (low == null || high == null) {
            return low == null ? high : low;
        }
        return low.priority > high.priority
                ? low.with(low.left, join(low.right, high))
                : high.with(join(low, high.left), high.right);
    }

    private Treap with(Treap newLeft, Treap newRight) {
        return newLeft == left && newRight == right ? this : new Treap(row, value, priority, newLeft, newRight);
    }
}
