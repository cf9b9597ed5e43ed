package io.stillframe.storage.run;

import io.stillframe.environment.Courtesy;

/**
 * A segment's file as it is, in parts that end with an index page. Every checksum is checked on the way, so that a copy
 * cannot spread damage, but nothing is expanded.
 */
final class ShippedFile implements FileParts {
    private final Slice slice;
    private final Segment segment;
    private int nextPage;
    private int offset;

    ShippedFile(Slice slice) {
        this.slice = slice;
        this.segment = slice.segment();
    }

    @Override
    public Part next(int bytesMax) {
        SegmentIndex root = segment.index();
        Segment.Summary file = segment.summary();
        int first = nextPage;
        nextPage = Search.countWhile(first + 1, root.pages(), page -> root.pageEnd(page) - offset <= bytesMax);
        boolean last = nextPage == root.pages();
        byte[] bytes = new byte[(last ? file.fileBytes() : root.pageEnd(nextPage - 1)) - offset];
        segment.read(offset, bytes, bytes.length, true);
        for (int page = first; page < nextPage; page++) {
            verifyBlocks(root.pageIn(page, bytes, offset), bytes);
        }
        if (last) {
            int rootBytes = file.fileBytes() - file.indexOffset();
            segment.verify(bytes, bytes.length - rootBytes, rootBytes, file.indexChecksum());
        }
        Part part = new Part(
                offset,
                bytes,
                (long) root.rowBytesBefore(nextPage) - root.rowBytesBefore(first),
                last ? new CopiedSlice(file, slice.interval(), slice.bytes()) : null);
        offset += bytes.length;
        Courtesy.giveWay();
        return part;
    }

    private void verifyBlocks(IndexPage page, byte[] bytes) {
        for (int block = 0; block < page.blocks(); block++) {
            page.verify(block, bytes, page.fileOffset(block) - offset);
        }
    }
}
