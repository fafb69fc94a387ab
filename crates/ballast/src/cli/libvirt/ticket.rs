//! Marks in a domain's `<metadata>`, by which a later call of the hook knows the definition that an
//! earlier one has seen. Each kind has a namespace of its own, as libvirt demands.

use roxmltree::{Document, Node};

pub fn ticket_of<'a, 'b>(domain: &'a Document<'b>, kind: &str) -> Option<Node<'a, 'b>> {
    let namespace = namespace(kind);
    domain.descendants().find(|it| it.tag_name().namespace() == Some(&namespace))
}

fn namespace(kind: &str) -> String {
    format!("urn:ballast:{kind}")
}

/// It takes the place of an earlier ticket of its kind. libvirt reads only one `<metadata>`.
pub fn with_ticket(domain: &Document, kind: &str, ticket: &str) -> Option<String> {
    let root = domain.root_element();
    let before = |node: Node| node.range().start..node.range().start;
    let ticket =
        format!("<ballast:{kind} xmlns:ballast='{}'>{ticket}</ballast:{kind}>", namespace(kind));
    let alone = format!("<metadata>{ticket}</metadata>");
    let (place, new) = match root.children().find(|it| it.has_tag_name("metadata")) {
        None => (before(root.first_element_child()?), alone),
        Some(metadata) => match (ticket_of(domain, kind), metadata.first_element_child()) {
            (Some(old), _) => (old.range(), ticket),
            (None, Some(other)) => (before(other), ticket),
            (None, None) => (metadata.range(), alone),
        },
    };
    let mut xml = domain.input_text().to_owned();
    xml.replace_range(place, &new);
    Some(xml)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_domain_has_one_ticket_and_keeps_its_other_metadata() {
        let theirs = "<metadata xmlns:a='urn:a'> <a:b>é</a:b> </metadata>";
        for metadata in ["", "<metadata/>", theirs] {
            let mut xml = format!("<domain><name>vm1</name>{metadata}</domain>");
            for ticket in ["first", "second"] {
                xml = with_ticket(&Document::parse(&xml).unwrap(), "arrival", ticket).unwrap();
            }
            let domain = Document::parse(&xml).unwrap();
            let ticket = ticket_of(&domain, "arrival").unwrap();
            assert!(ticket.text() == Some("second") && !xml.contains("first"), "{xml}");
            assert!(ticket.parent().unwrap().has_tag_name("metadata"), "{xml}");
            assert_eq!(xml.matches("<metadata").count(), 1);
            assert_eq!(xml.contains("<a:b>é</a:b>"), metadata == theirs);
        }
    }
}
