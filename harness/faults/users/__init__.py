"""Named users' rights and the audit log, while nodes fail."""
