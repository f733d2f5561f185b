"""Study coordinators: processes that each claim and solve one study at a time."""
