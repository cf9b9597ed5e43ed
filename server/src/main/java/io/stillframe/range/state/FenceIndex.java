package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.range.state.Fences.Fence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fences near some keys without passing all. A job that fences thousands of ranges does so at a different time in each, so those
 * pieces cannot be joined when the ranges merge. Any thread may use it.
 */
final class FenceIndex {
    static final int PASSED_MAX = 8;

    private final List<Fence> fences;

    /** Made at the first look. A race at worst makes it twice. */
    private volatile @Nullable Node tree;

    /** A balanced search tree by start. {@code furthest} is the span that ends last beneath the node. */
    private record Node(
            Fence fence,
            Span furthest,
            @Nullable Node left,
            @Nullable Node right) {}

    FenceIndex(List<Fence> fences) {
        this.fences = fences;
    }

    /** Those that contain the key, and perhaps a few others. */
    List<Fence> near(Key key) {
        return fences.size() <= PASSED_MAX ? fences : near(new Span(key, key.next()));
    }

    /** Those that overlap the span, and perhaps a few others. */
    List<Fence> near(Span span) {
        if (fences.size() <= PASSED_MAX) {
            return fences;
        }
        Node root = tree;
        if (root == null) {
            root = build(fences.stream()
                    .sorted(Comparator.comparing(fence -> fence.span().start()))
                    .toList());
            tree = root;
        }
        List<Fence> found = new ArrayList<>();
        collect(root, span, found);
        return found;
    }

    private static @Nullable Node build(List<Fence> sorted) {
        if (sorted.isEmpty()) {
            return null;
        }
        int middle = sorted.size() / 2;
        Fence fence = sorted.get(middle);
        Node left = build(sorted.subList(0, middle));
        Node right = build(sorted.subList(middle + 1, sorted.size()));
        return new Node(fence, further(further(fence.span(), left), right), left, right);
    }

    private static Span further(Span span, @Nullable Node node) {
        return node != null && span.endsBefore(node.furthest()) ? node.furthest() : span;
    }

    private static void collect(@Nullable Node node, Span span, List<Fence> found) {
        if (node == null || !node.furthest().endsAfter(span.start())) {
            return;
        }
        collect(node.left(), span, found);
        if (span.endsAfter(node.fence().span().start())) {
            if (node.fence().span().overlaps(span)) {
                found.add(node.fence());
            }
            collect(node.right(), span, found);
        }
    }
}
