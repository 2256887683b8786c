//! Checks that the files of a crate import each other without a cycle.

use std::path::{Path, PathBuf};

/// Panics on a cycle among the files that `src/lib.rs` of `crate_directory` reaches. Returns those files.
pub fn check_imports(crate_directory: &str) -> Vec<PathBuf> {
    let (root, mut visited) = (Path::new(crate_directory).join("src"), Vec::new());
    visit_file(&root, root.join("lib.rs"), &mut Vec::new(), &mut visited);
    visited
}

/// Lists the files that `file` declares with `mod`, or names by a `crate::` or `super::` path.
fn list_imports(root: &Path, file: &Path) -> Vec<PathBuf> {
    let text = std::fs::read_to_string(file).unwrap();
    let code = text.split("\nmod tests {").next().unwrap().lines();
    let code: String = code.filter(|line| !line.trim().starts_with("//")).collect();
    let directory = file.parent().unwrap();
    let parent = if file.ends_with("mod.rs") {
        directory.parent().unwrap()
    } else {
        directory
    };
    let mut imports = Vec::new();
    for (prefix, base) in [("mod ", directory), ("crate::", root), ("super::", parent)] {
        for rest in code.split(prefix).skip(1) {
            let name = rest
                .split(|letter: char| !letter.is_alphanumeric() && letter != '_')
                .next()
                .unwrap();
            // A name that is not a module is an item of `base` itself.
            let candidates = [
                format!("{name}.rs"),
                format!("./{name}/mod.rs"),
                "mod.rs".into(),
                "lib.rs".into(),
            ];
            let import = candidates
                .iter()
                .map(|path| base.join(path))
                .find(|path| path.exists());
            imports.extend(import.filter(|_| name != "tests"));
        }
    }
    imports
}

fn visit_file(root: &Path, file: PathBuf, stack: &mut Vec<PathBuf>, visited: &mut Vec<PathBuf>) {
    assert!(!stack.contains(&file), "{stack:#?} imports {file:?}");
    if !visited.contains(&file) {
        stack.push(file.clone());
        for import in list_imports(root, &file) {
            visit_file(root, import, stack, visited);
        }
        visited.extend(stack.pop());
    }
}
