package io.stillframe.archive;

import java.util.regex.Pattern;

/** The names of things in a collection. */
final class Layout {
    static final String MANIFESTS = "manifests";
    static final String DATA = "data";
    static final String MANIFEST_SUFFIX = ".manifest";
    static final String DRAFT_SUFFIX = ".tmp";

    private static final Pattern ID = Pattern.compile("[A-Za-z0-9_-]{1,128}");

    private Layout() {}

    static boolean isId(String text) {
        return ID.matcher(text).matches();
    }

    static String manifestOf(String backupId) {
        return MANIFESTS + "/" + checked(backupId) + MANIFEST_SUFFIX;
    }

    /** Whether the name is that of a manifest whose writer died before publishing it. */
    static boolean isManifestDraft(String backupId, String name) {
        return name.startsWith(manifestOf(backupId) + ".") && name.endsWith(DRAFT_SUFFIX);
    }

    static String folderOf(String backupId) {
        return DATA + "/" + checked(backupId);
    }

    static String markOf(String backupId) {
        return folderOf(backupId) + "/started";
    }

    /** Whether the name is that of a file directly in the backup's folder. */
    static boolean belongsTo(String backupId, String name) {
        String prefix = folderOf(backupId) + "/";
        return name.startsWith(prefix) && name.indexOf('/', prefix.length()) < 0;
    }

    private static String checked(String backupId) {
        if (!isId(backupId)) {
            throw ArchiveException.refused("'" + backupId + "' is not a backup id. `backup list` shows the ids");
        }
        return backupId;
    }
}
