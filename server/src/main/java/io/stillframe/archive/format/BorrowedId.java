package io.stillframe.archive.format;

import io.stillframe.archive.destination.Layout;
import io.stillframe.history.Birth;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The id of a <i>borrowed full</i>, which has no data of its own. It holds what cluster {@code lender} had as of {@code asOf},
 * with every row stamped {@code bornAt}, its own time. It names a moment and no backups, since rounds get folded. The id says
 * all that, so both the log and the signed manifest do.
 */
public record BorrowedId(String lender, long asOf, long bornAt) {
    private static final String MARK = "borrowed-";
    private static final int MARK_AT = "yyyyMMdd-HHmmss-".length();
    private static final Pattern FIELDS = Pattern.compile(MARK + "(.+)-(\\d{1,19})-(\\d{1,19})");

    public static BorrowedId of(Birth birth) {
        return new BorrowedId(birth.source(), birth.asOf(), birth.at());
    }

    /** Null for the id of any other backup. */
    public static @Nullable BorrowedId parse(String id) {
        Matcher fields = id.startsWith(MARK, MARK_AT) ? FIELDS.matcher(id.substring(MARK_AT)) : null;
        return fields == null || !fields.matches()
                ? null
                : new BorrowedId(
                        fields.group(1),
                        Long.parseUnsignedLong(fields.group(2)),
                        Long.parseUnsignedLong(fields.group(3)));
    }

    public static boolean isBorrowed(String backupId) {
        return parse(backupId) != null;
    }

    /** It sorts before the id of a full that is merged for the same moment, which chains therefore prefer. */
    @Override
    public String toString() {
        return Layout.idAt(bornAt) + MARK + lender + "-" + asOf + "-" + bornAt;
    }
}
